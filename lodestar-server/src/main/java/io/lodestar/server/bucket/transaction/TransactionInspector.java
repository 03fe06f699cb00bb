package io.lodestar.server.bucket.transaction;

import com.google.common.base.Ascii;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.admin.TransactionRpcs.State;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a leader's unfinished transactions to operators. */
public final class TransactionInspector {
  private static final int MAX_DETAIL_LENGTH = 500;

  private final LeaderScope scope;
  private final Collection<Participation> participations;
  private final TransactionCoordinator coordinator;

  TransactionInspector(
      LeaderScope scope,
      Collection<Participation> participations,
      TransactionCoordinator coordinator) {
    this.scope = scope;
    this.participations = participations;
    this.coordinator = coordinator;
  }

  public TransactionSummary summarizeTransactions() {
    long nowNanos = scope.getNanoTime();
    List<Participation> prepared =
        participations.stream().filter(Participation::holdsRows).toList();
    return new TransactionSummary(
        (long) coordinator.getTransactions().size() + coordinator.getQueuedCount(),
        prepared.size(),
        prepared.stream().mapToLong(part -> nowNanos - part.startNanos).max().orElse(0),
        participations.stream().filter(part -> part.isInDoubt).count()
            + scope.table().getIncompleteAttempts().size());
  }

  /** Lists those that need an operator, and the others from {@code minAgeMillis} on. */
  public List<PendingTransaction> listTransactions(long minAgeMillis) {
    List<PendingTransaction> listed = new ArrayList<>();
    scope
        .table()
        .getIncompleteAttempts()
        .forEach(
            (attempt, groupIds) -> {
              for (long groupId : groupIds) {
                listed.add(
                    describe(
                        attempt,
                        State.INCOMPLETE,
                        groupId == 0 ? scope.groupId() : groupId,
                        0,
                        ""));
              }
            });
    for (Participation part : participations) {
      long ageMillis = measureAgeMillis(part.startNanos);
      if (part.holdsRows() && (part.isInDoubt || ageMillis >= minAgeMillis)) {
        State state = part.isInDoubt ? State.IN_DOUBT : State.PREPARED;
        listed.add(describe(part.attempt, state, scope.groupId(), ageMillis, formatRows(part)));
      } else if (part.isInDoubt) {
        String detail = part.offset < 0 ? "its changes are lost" : "offset " + part.offset;
        listed.add(describe(part.attempt, State.APPLIED, scope.groupId(), ageMillis, detail));
      }
    }
    for (CoordinatedTransaction transaction : coordinator.getTransactions()) {
      long ageMillis = measureAgeMillis(transaction.startNanos);
      if (ageMillis >= minAgeMillis) {
        State state = transaction.decision == null ? State.UNDECIDED : State.COMMITTING;
        listed.add(
            describe(
                transaction.attempt,
                state,
                scope.groupId(),
                ageMillis,
                formatAwaited(transaction)));
      }
    }
    return listed;
  }

  /** Returns a bucket as {@code NAME/NUMBER}. */
  static String formatBucket(ClusterMetadata metadata, long groupId) {
    return getTableName(metadata, groupId) + "/" + GroupIds.getBucket(groupId);
  }

  private static String getTableName(ClusterMetadata metadata, long groupId) {
    TableMetadata table = metadata.tables().get(GroupIds.getTableId(groupId));
    return table == null ? "@dropped-" + GroupIds.getTableId(groupId) : table.info().name();
  }

  private PendingTransaction describe(
      AttemptId attempt, State state, long groupId, long ageMillis, String detail) {
    return new PendingTransaction(
        attempt.toString(),
        state,
        getTableName(scope.getRouter().getMetadata(), groupId),
        GroupIds.getBucket(groupId),
        ageMillis,
        Ascii.truncate(detail, MAX_DETAIL_LENGTH, "..."));
  }

  private long measureAgeMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(scope.getNanoTime() - startNanos);
  }

  private String formatAwaited(CoordinatedTransaction transaction) {
    BitSet parts =
        transaction.awaitedParts.isEmpty() ? transaction.suspectParts : transaction.awaitedParts;
    ClusterMetadata metadata = scope.getRouter().getMetadata();
    return "waits for "
        + parts.stream()
            .mapToObj(part -> formatBucket(metadata, transaction.groupIds[part]))
            .toList();
  }

  private String formatRows(Participation part) {
    Schema schema = scope.getSchema();
    var row = new RowReader(schema);
    List<List<@Nullable Object>> keys = new ArrayList<>();
    for (ReservationTable.Intent intent : part.intents) {
      row.wrapKey(intent.key().bytes(), 0, intent.key().bytes().length);
      keys.add(
          IntStream.range(0, schema.getKeyColumnCount())
              .<@Nullable Object>mapToObj(slot -> row.getObject(schema.getKeyColumn(slot)))
              .map(value -> value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value)
              .toList());
    }
    return "holds the keys " + keys;
  }
}
