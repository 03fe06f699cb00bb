package io.lodestar.server.replication;

import com.google.common.primitives.Longs;
import io.lodestar.core.runtime.Connection;
import io.lodestar.raft.Entry;
import io.lodestar.server.network.TrafficClass;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  private static final int MIN_READ_BYTES = 16 << 10;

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
              reader.readEntries(
                  limitReadBytes(nodeId, maxBytes),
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

  /** New entries share the connection, and wait behind one whole read. */
  private int limitReadBytes(int nodeId, int maxBytes) {
    MessageSender messages = findMessageSender(nodeId);
    long releaseBytes =
        messages == null ? 0 : host.getBulkSender(messages.getConnection()).getMaxReleaseBytes();
    return (int) Math.min(maxBytes, Longs.max(MIN_READ_BYTES, releaseBytes, creditBytes));
  }

  private void awaitNetwork(int nodeId, int byteCount, Runnable send) {
    MessageSender messages = findMessageSender(nodeId);
    if (messages == null || byteCount <= creditBytes) {
      creditBytes = Math.max(0, creditBytes - byteCount);
      send.run();
      return;
    }
    Connection connection = messages.getConnection();
    host.getBulkSender(connection)
        .deferSend(
            connection,
            TrafficClass.REPAIR,
            byteCount,
            () -> {
              send.run();
              messages.flushMessages();
            });
  }

  private @Nullable MessageSender findMessageSender(int nodeId) {
    OutboundLink link = host.getPeers().getLink(nodeId, groupId);
    return link == null ? null : link.findMessageSender();
  }
}
