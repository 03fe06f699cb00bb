package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Adds clients that only look up keys, so that no refused write moves them off a stale leader. It
 * also drops, delays and repeats the terms that followers send for them.
 */
final class ThreeHopLookups {
  static final long FIRST_SEED = 50_000_000;
  static final long END_SEED = 60_000_000;

  /** These leave a leader running that has a successor. */
  static final Set<FaultKind> FAULT_KINDS = Set.of(FaultKind.LOOP_PAUSE, FaultKind.NODE_PARTITION);

  private static final int CLIENT_COUNT = 2;
  private static final int MAX_PENDING_COUNT = 20;
  private static final int MAX_INTERVAL_MICROS = 30_000;

  private final SplittableRandom random;
  private final int shopCount;
  private final double lossProbability;
  private final double repetitionProbability;

  /** All frames of terms, by source and target host. */
  private final Map<List<String>, List<byte[]>> sentFrames = new HashMap<>();

  private boolean stopped;

  ThreeHopLookups(Simulation simulation, Workload workload, RandomLoad.Shape shape) {
    random = simulation.getRandom().split();
    shopCount = shape.shopCount();
    lossProbability = random.nextDouble(0.1);
    repetitionProbability = random.nextDouble(0.7);
    simulation.getNetwork().setFrameFilter(this::filterFrame);
    for (int i = 0; i < CLIENT_COUNT; i++) {
      submitLookups(workload.addClient(Duration.ofSeconds(20)));
    }
  }

  void stop() {
    stopped = true;
  }

  private void submitLookups(RecordingClient client) {
    if (stopped) {
      return;
    }
    for (int remaining = random.nextInt(1, 4);
        remaining > 0 && client.getPendingCount() < MAX_PENDING_COUNT;
        remaining--) {
      client.lookup(new ItemKey(random.nextInt(Math.min(shopCount, 8)), random.nextInt(3)));
    }
    long delayNanos = 1000L * random.nextInt(MAX_INTERVAL_MICROS);
    client.getClient().getLoop().schedule(delayNanos, () -> submitLookups(client));
  }

  private byte[] filterFrame(String sourceHost, String targetHost, byte[] frame) {
    if (frame[0] != FrameType.PEER_TERMS) {
      return frame;
    }
    List<byte[]> frames =
        sentFrames.computeIfAbsent(List.of(sourceHost, targetHost), _ -> new ArrayList<>());
    frames.add(frame);
    var output = new ByteWriter();
    output.writeByte(FrameType.PEER_TERMS);
    while (random.nextDouble() < repetitionProbability) {
      int maxAge = Math.min(frames.size(), 1 << random.nextInt(10));
      byte[] repeated = frames.get(frames.size() - 1 - random.nextInt(maxAge));
      output.writeBytes(repeated, 1, repeated.length - 1);
    }
    if (random.nextDouble() >= lossProbability) {
      output.writeBytes(frame, 1, frame.length - 1);
    }
    return output.toByteArray();
  }
}
