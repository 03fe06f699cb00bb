package io.lodestar.server.replication;

import io.lodestar.raft.Entry;
import io.lodestar.server.network.TrafficClass;
import java.util.List;
import java.util.function.Consumer;

/**
 * Paces the entries for one group's followers that are behind, and for which no commit waits. They
 * get the bytes that a current follower would get, and beyond those only what the disk and the
 * network leave.
 */
final class GroupBacklog {
  /** Reads about {@code maxBytes} of entries. */
  interface EntryReader {
    void readEntries(int maxBytes, Consumer<List<Entry>> callback);
  }

  private final RaftReplicaHost host;
  private final long groupId;
  private int pendingReadCount;

  /** What the log has grown by while reads were pending, less what was sent without waiting. */
  private long creditBytes;

  GroupBacklog(RaftReplicaHost host, long groupId) {
    this.host = host;
    this.groupId = groupId;
  }

  void recordAppend(int byteCount) {
    creditBytes = pendingReadCount == 0 ? 0 : creditBytes + byteCount;
  }

  /** {@code send} adds the entries to the link to {@code nodeId}. */
  void loadEntries(int nodeId, int maxBytes, EntryReader reader, Consumer<List<Entry>> send) {
    pendingReadCount++;
    host.getBacklogReads()
        .submitRead(
            onDone -> {
              // New entries share the connection, and wait behind one whole read.
              long windowBytes = host.getBulkSender().getWindow().getSize(TrafficClass.REPAIR);
              reader.readEntries(
                  (int) Math.min(maxBytes, Math.max(windowBytes, creditBytes)),
                  entries -> {
                    int byteCount = entries.stream().mapToInt(each -> each.payload().length).sum();
                    awaitNetwork(
                        nodeId,
                        byteCount,
                        () -> {
                          pendingReadCount--;
                          onDone.accept(byteCount);
                          send.accept(entries);
                        });
                  });
            });
  }

  private void awaitNetwork(int nodeId, int byteCount, Runnable send) {
    OutboundLink link = byteCount <= creditBytes ? null : host.getPeers().getLink(nodeId, groupId);
    if (link == null) {
      creditBytes = Math.max(0, creditBytes - byteCount);
      send.run();
    } else {
      link.sendBacklog(host.getBulkSender(), byteCount, send);
    }
  }
}
