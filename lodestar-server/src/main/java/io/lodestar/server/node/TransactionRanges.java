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
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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
    Map<Long, TransactionLog> logsByGroup = new HashMap<>();
    logs.forEach(log -> logsByGroup.merge(log.groupId(), log, TransactionLog::merge));
    List<TransactionRange> ranges = new ArrayList<>();
    for (int tableId : listConnectedTables()) {
      TableMetadata table = metadata.tables().get(tableId);
      for (int bucket = 0; table != null && bucket < table.info().bucketCount(); bucket++) {
        findRange(table.info(), bucket, logsByGroup.get(GroupIds.of(tableId, bucket)))
            .ifPresent(ranges::add);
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

  private Optional<TransactionRange> findRange(
      TableInfo table, int bucket, @Nullable TransactionLog log) {
    long groupId = table.getGroupId(bucket);
    long startOffset = log == null ? Long.MAX_VALUE : log.firstPrepareOffset();
    long logEndOffset = log == null ? 0 : log.endOffset();
    Long endOffset = logEndOffset;
    if (lostGroupIds.contains(groupId)) {
      // History and the unapplied entries can hold transactions that no surviving state has.
      LogTail tail = tails.get(groupId);
      Head head = heads.get(table.id());
      if (tail != null) {
        startOffset = Math.min(startOffset, tail.committedEndOffset());
        logEndOffset = Math.max(logEndOffset, tail.endOffset());
      }
      if (head == null) {
        startOffset = tail == null ? 0 : startOffset;
        endOffset = null;
      } else {
        Long tieredStartOffset = head.tiered().getLog(bucket).firstPrepareOffset();
        startOffset =
            tieredStartOffset == null ? startOffset : Math.min(startOffset, tieredStartOffset);
        endOffset = Math.max(logEndOffset, head.tiered().offsets()[bucket]);
      }
    }
    PublishedCut.TableCut position = cut.findTable(table);
    if (position != null) {
      startOffset = Math.max(startOffset, position.endOffsets()[bucket]);
    }
    return endOffset != null && startOffset >= endOffset
        ? Optional.empty()
        : Optional.of(
            new TransactionRange(table.name(), table.uuid(), bucket, startOffset, endOffset));
  }
}
