package io.lodestar.server.node;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.LossPlan.TransactionRange;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.node.ReplicaInspector.LogTail;
import io.lodestar.server.node.ReplicaInspector.TransactionLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the changes that may belong to a transaction whose other part a declared loss removes. A
 * finished transaction leaves no id, so they cannot be named. But a published cut is tiered, and so
 * survives the loss with each of its transactions whole. Only later changes can be affected, and
 * only in tables that transactions connect with a lost bucket's.
 *
 * @param lostGroupIds the buckets that may lose entries
 * @param tails the best surviving log of those
 * @param heads the history of their tables, unless it is empty or unreadable
 * @param logs every surviving replica that has prepared a transaction
 */
record TransactionRanges(
    ClusterMetadata metadata,
    Set<Long> lostGroupIds,
    Map<Long, LogTail> tails,
    Map<Integer, Head> heads,
    List<TransactionLog> logs,
    PublishedCut cut) {
  List<TransactionRange> listRanges() {
    Map<Long, Long> firstOffsets = new HashMap<>();
    logs.forEach(log -> firstOffsets.merge(log.groupId(), log.firstPrepareOffset(), Math::min));
    lostGroupIds.forEach(id -> firstOffsets.merge(id, findFirstOffsetOfLostBucket(id), Math::min));
    List<TransactionRange> ranges = new ArrayList<>();
    for (int tableId : listConnectedTables()) {
      TableMetadata entry = metadata.findTable(tableId);
      TableInfo table = entry == null ? null : entry.info();
      for (int bucket = 0; table != null && bucket < table.bucketCount(); bucket++) {
        Long firstOffset = firstOffsets.get(table.getGroupId(bucket));
        if (firstOffset != null) {
          PublishedCut.TableCut position = cut.findTable(table);
          long startOffset =
              Math.max(firstOffset, position == null ? 0 : position.endOffsets()[bucket]);
          ranges.add(new TransactionRange(table.name(), table.uuid(), bucket, startOffset));
        }
      }
    }
    return ranges;
  }

  /** A link that is lost with a coordinator's log is still known to its surviving participants. */
  private Set<Integer> listConnectedTables() {
    MutableGraph<Integer> links = GraphBuilder.undirected().allowsSelfLoops(true).build();
    for (TransactionLog log : logs) {
      log.linkedTableIds().forEach(id -> links.putEdge(GroupIds.getTableId(log.groupId()), id));
    }
    heads.forEach(
        (tableId, head) -> {
          if (head.tiered().hasTransactions()) {
            links.addNode(tableId);
          }
        });
    Set<Integer> tableIds = new TreeSet<>();
    Traverser.forGraph(links)
        .breadthFirst(
            lostGroupIds.stream()
                .map(GroupIds::getTableId)
                .filter(links.nodes()::contains)
                .toList())
        .forEach(tableIds::add);
    return tableIds;
  }

  /** Beyond the surviving state, a log or history can hold transactions that no replica knows. */
  private long findFirstOffsetOfLostBucket(long groupId) {
    LogTail tail = tails.get(groupId);
    Head head = heads.get(GroupIds.getTableId(groupId));
    if (head == null) {
      return tail == null ? 0 : tail.committedEndOffset();
    }
    long offset = head.tiered().listOffsetsBeforeTransactions()[GroupIds.getBucket(groupId)];
    return tail == null ? offset : Math.min(offset, tail.committedEndOffset());
  }
}
