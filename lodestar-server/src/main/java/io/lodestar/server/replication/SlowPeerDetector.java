package io.lodestar.server.replication;

import io.lodestar.core.bytes.MalformedDataException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Lets shards judge each other's speed, which a stalled process cannot measure itself. Each shard
 * compares the round trips to its peers, and sends each peer a vote. Its own stalls and a slowdown
 * of all nodes delay all of its links, and so cancel out. See journal/slow-machines.md.
 */
final class SlowPeerDetector {
  /** One second, at the default tick. */
  static final int WINDOW_TICKS = 20;

  /**
   * Two, so that one stall of another peer hides nothing, and equal stalls may have begun later.
   */
  private static final int BASELINE_WINDOW_COUNT = 2;

  /** One peer cannot tell a slow machine from a slow link. */
  private static final int MIN_VOTE_COUNT = 2;

  enum Vote {
    /** The voter has no other peer to compare with. */
    NONE(0),
    NORMAL(1),
    SLOW(2);

    private static final Vote[] VALUES = values();

    final int code;

    Vote(int code) {
      this.code = code;
    }

    static Vote decode(int code) {
      for (Vote vote : VALUES) {
        if (vote.code == code) {
          return vote;
        }
      }
      throw new MalformedDataException("vote=" + code + " is unknown");
    }
  }

  private record Baseline(int nodeId, long delayNanos) {}

  private SlowPeerDetector() {}

  /** Closes the window of each link, and sets the votes that their heartbeats carry. */
  static void updateVotes(List<OutboundLink> links, long minDelayNanos) {
    links.forEach(link -> link.getDelay().closeWindow());
    List<Baseline> baselines =
        links.stream()
            .filter(
                link ->
                    !link.isSilent()
                        && link.getDelay().getClosedWindowCount() > LinkDelay.WINDOW_COUNT / 2)
            .map(
                link ->
                    new Baseline(
                        link.getNodeId(), link.getDelay().getNanosReachedBy(BASELINE_WINDOW_COUNT)))
            .sorted(Comparator.comparingLong(Baseline::delayNanos))
            .toList();
    links.forEach(link -> updateVote(link, baselines, minDelayNanos));
  }

  /** Compares with the median of the other nodes, or the slower of two. */
  private static void updateVote(OutboundLink link, List<Baseline> baselines, long minDelayNanos) {
    List<Baseline> others =
        baselines.stream().filter(baseline -> baseline.nodeId() != link.getNodeId()).toList();
    if (others.isEmpty()) {
      link.getVote().abstain();
    } else {
      link.getVote()
          .update(link.getDelay(), others.get(others.size() / 2).delayNanos(), minDelayNanos);
    }
  }

  /** Returns whether a majority of the peers that have voted finds this shard slow. */
  static boolean isVotedSlow(Collection<InboundLink> links) {
    List<InboundLink> slowVotes =
        links.stream().filter(link -> link.getVote() == Vote.SLOW).toList();
    return slowVotes.stream().map(InboundLink::getNodeId).distinct().count() >= MIN_VOTE_COUNT
        && slowVotes.size() > links.stream().filter(link -> link.getVote() == Vote.NORMAL).count();
  }
}
