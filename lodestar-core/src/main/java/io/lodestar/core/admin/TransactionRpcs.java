package io.lodestar.core.admin;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.Map;

/** The calls by which an operator sees and ends unfinished transactions. Each shard serves them. */
public final class TransactionRpcs {
  public static final int MAX_ID_COUNT = 200;

  /** Lists, for the buckets that the shard leads, those that are old or need an operator. */
  public static final RpcMethod<ListTransactions, TransactionList> LIST_TRANSACTIONS =
      RpcMethod.of(
          "admin.listTransactions",
          ListTransactions.class,
          TransactionList.class,
          Permission.ADMIN);

  /** Has no effect on an attempt that can still end by itself. It does not wait for a commit. */
  public static final RpcMethod<ResolveTransactions, Empty> RESOLVE_TRANSACTIONS =
      RpcMethod.of(
          "admin.resolveTransactions", ResolveTransactions.class, Empty.class, Permission.ADMIN);

  /** What a transaction is doing in one bucket. */
  public enum State {
    /** The bucket coordinates it, and has not decided. */
    UNDECIDED,
    /** The bucket coordinates it, and waits for the resolutions. */
    COMMITTING,
    /** The bucket holds rows for it. */
    PREPARED,
    /** Like {@link #PREPARED}, but the coordinator may have lost the decision. */
    IN_DOUBT,
    /** The bucket has applied its part, and the coordinator may have lost the decision. */
    APPLIED,
    /** It may be committed elsewhere, and this bucket may have lost its part. */
    INCOMPLETE
  }

  /**
   * One role of a bucket in a transaction.
   *
   * @param ageMillis 0 if it is unknown
   * @param detail the rows that it holds, the buckets for which it waits, or its offset
   * @param voteHash identifies the part's prepare
   * @param voteDigest the sum of the hashes of all prepares that the decision names, or 0 if
   *     unknown
   * @param cutNumber that of the decision if the part has applied, and otherwise that of its
   *     prepare
   */
  public record PendingTransaction(
      String id,
      State state,
      String table,
      int bucket,
      long ageMillis,
      String detail,
      long voteHash,
      long voteDigest,
      long cutNumber) {}

  /**
   * Unless {@code ids} is empty, it selects all parts of those transactions, whatever their age.
   */
  public record ListTransactions(long minAgeMillis, List<String> ids) {}

  /** {@code groupIds} are the buckets that the shard leads. */
  public record TransactionList(List<PendingTransaction> transactions, List<Long> groupIds) {}

  /**
   * Either applies the parts in doubt, or discards them and forgets applied and incomplete ones.
   *
   * @param cutNumbers by id, the cut number of the transaction's decision. With another one, a cut
   *     would split it.
   */
  public record ResolveTransactions(Map<String, Long> cutNumbers, boolean isCommit) {}

  private TransactionRpcs() {}
}
