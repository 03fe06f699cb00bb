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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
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
        coordinator.getTransactionCount(),
        prepared.size(),
        prepared.stream().mapToLong(part -> nowNanos - part.startNanos).max().orElse(0),
        participations.stream().filter(part -> part.isInDoubt).count()
            + scope.table().getIncompleteAttempts().size());
  }

  /** Lists those that need an operator, and the others from {@code minAgeMillis} on. */
  public List<PendingTransaction> listTransactions(long minAgeMillis) {
    return listTransactions(
        _ -> true,
        part ->
            part.isInDoubt
                || (part.holdsRows() && measureAgeMillis(part.startNanos) >= minAgeMillis),
        minAgeMillis);
  }

  /** Lists all that the bucket has logged of {@code attempts}. */
  public List<PendingTransaction> listAttempts(Set<AttemptId> attempts) {
    return listTransactions(
        attempts::contains, part -> part.phase != Participation.Phase.QUEUED, 0);
  }

  private List<PendingTransaction> listTransactions(
      Predicate<AttemptId> isSelected, Predicate<Participation> isListed, long minAgeMillis) {
    List<PendingTransaction> listed = new ArrayList<>();
    scope
        .table()
        .getIncompleteAttempts()
        .forEach(
            (attempt, groupIds) ->
                Arrays.stream(groupIds)
                    .filter(_ -> isSelected.test(attempt))
                    .map(groupId -> groupId == 0 ? scope.groupId() : groupId)
                    .forEach(
                        groupId ->
                            listed.add(describe(attempt, State.INCOMPLETE, groupId, 0, "", null))));
    for (Participation part : participations) {
      if (isSelected.test(part.attempt) && isListed.test(part)) {
        listed.add(describePart(part));
      }
    }
    for (CoordinatedTransaction transaction : coordinator.getTransactions()) {
      long ageMillis = measureAgeMillis(transaction.startNanos);
      if (transaction.phase != CoordinatedTransaction.Phase.QUEUED
          && isSelected.test(transaction.attempt)
          && ageMillis >= minAgeMillis) {
        State state = transaction.decision == null ? State.UNDECIDED : State.COMMITTING;
        listed.add(
            describe(
                transaction.attempt,
                state,
                scope.groupId(),
                ageMillis,
                formatAwaited(transaction),
                null));
      }
    }
    return listed;
  }

  private PendingTransaction describePart(Participation part) {
    long ageMillis = measureAgeMillis(part.startNanos);
    if (part.holdsRows()) {
      State state = part.isInDoubt ? State.IN_DOUBT : State.PREPARED;
      return describe(part.attempt, state, scope.groupId(), ageMillis, formatRows(part), part);
    }
    String detail = part.offset < 0 ? "its changes are lost" : "offset " + part.offset;
    return describe(part.attempt, State.APPLIED, scope.groupId(), ageMillis, detail, part);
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
      AttemptId attempt,
      State state,
      long groupId,
      long ageMillis,
      String detail,
      @Nullable Participation part) {
    return new PendingTransaction(
        attempt.toString(),
        state,
        getTableName(scope.getRouter().getMetadata(), groupId),
        GroupIds.getBucket(groupId),
        ageMillis,
        Ascii.truncate(detail, MAX_DETAIL_LENGTH, "..."),
        part == null ? 0 : CommitDecision.hashVote(groupId, part.prepareIndex),
        part == null ? 0 : part.voteDigest,
        part == null ? 0 : part.cutNumber);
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
      row.wrapKey(intent.key.bytes(), 0, intent.key.bytes().length);
      keys.add(
          IntStream.range(0, schema.getKeyColumnCount())
              .<@Nullable Object>mapToObj(slot -> row.getObject(schema.getKeyColumn(slot)))
              .map(value -> value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value)
              .toList());
    }
    return "holds the keys " + keys;
  }
}
