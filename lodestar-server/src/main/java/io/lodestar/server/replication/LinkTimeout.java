package io.lodestar.server.replication;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ticks for which a link may be silent. It grows while leaderships keep ending for a silence
 * that proves short, as on machines without spare CPU.
 */
final class LinkTimeout {
  /**
   * A commit of history takes the controller's leader several steps, which an election discards.
   */
  static final int MAX_CONTROLLER_DOUBLING_COUNT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(LinkTimeout.class);

  /** Single pauses do not delay the next failover. */
  private static final int TOLERATED_TIMEOUT_COUNT = 2;

  /** One needless timeout is forgotten after this many times {@link #minTicks} without another. */
  private static final int DECAY_FACTOR = 120;

  private final int minTicks;
  private final int maxDoublingCount;
  private final Map<Integer, Long> timeoutTicksByNode = new HashMap<>();
  private long tickCount;
  private long lastChangeTick;
  private int needlessCount;

  LinkTimeout(int minTicks, int maxDoublingCount) {
    this.minTicks = minTicks;
    this.maxDoublingCount = maxDoublingCount;
  }

  int getTicks() {
    return minTicks << Math.max(0, needlessCount - TOLERATED_TIMEOUT_COUNT);
  }

  void tick() {
    if (++tickCount - lastChangeTick >= (long) DECAY_FACTOR * minTicks) {
      addNeedlessCount(-1);
    }
  }

  /** Records the timeout of a link that announced a leadership. */
  void recordTimeout(int nodeId) {
    timeoutTicksByNode.put(nodeId, tickCount);
  }

  void recordContact(int nodeId) {
    Long timeoutTick = timeoutTicksByNode.remove(nodeId);
    if (timeoutTick != null && tickCount - timeoutTick < (long) minTicks << maxDoublingCount) {
      addNeedlessCount(1);
    }
  }

  private void addNeedlessCount(int difference) {
    int previousTicks = getTicks();
    needlessCount =
        Math.clamp(
            (long) needlessCount + difference, 0, TOLERATED_TIMEOUT_COUNT + maxDoublingCount);
    lastChangeTick = tickCount;
    if (getTicks() != previousTicks) {
      LOG.info(
          "The timeout of the controller's links is now {} times the usual one",
          getTicks() / minTicks);
    }
  }
}
