package io.lodestar.core.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The calls for named readers, whose offsets the controller stores.
 *
 * <p>A copy of a call can arrive long after another copy was answered. So each edit names the
 * reader's generation, and is refused in any other. Within a generation, offsets only advance.
 */
public final class ReaderRpcs {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");

  /** The parts of a position, by bucket. A bucket may lack an epoch and a term. */
  public record Offsets(
      Map<Integer, Long> offsets, Map<Integer, Integer> epochs, Map<Integer, Integer> terms) {
    public static final Offsets NONE = new Offsets(Map.of(), Map.of(), Map.of());
  }

  /**
   * Advances some buckets, and leaves the reader's other buckets as they are.
   *
   * @param onBehalfOf the caller that a gateway with a node's credentials acts for, or null
   */
  public record Commit(
      TableReference table,
      String name,
      long generation,
      Offsets offsets,
      @Nullable String onBehalfOf) {}

  /**
   * Ends {@code generation}, and sets some buckets to any offsets.
   *
   * @param requestId lets a repetition return the generation that the first copy started
   * @param onBehalfOf as in {@link Commit}
   */
  public record Reset(
      TableReference table,
      String name,
      long generation,
      UUID requestId,
      Offsets offsets,
      @Nullable String onBehalfOf) {}

  /** Forgets a reader's offsets and owner, and ends {@code generation}. */
  public record Deletion(TableReference table, String name, long generation) {}

  /** Gives a reader to the caller named {@code owner}, and ends {@code generation}. */
  public record OwnerChange(
      TableReference table, String name, long generation, UUID requestId, String owner) {}

  /** Selects one reader of a table. */
  public record Selection(TableReference table, String name) {}

  /** Selects the readers that follow {@code afterName}, or the first ones if that is null. */
  public record PageRequest(TableReference table, @Nullable String afterName) {}

  /** A reader's next offsets. {@code owner} is empty if it has none. */
  public record ReaderOffsets(
      String name, String owner, long generation, Offsets offsets, long commitTimeMicros) {}

  /** A name has a generation even while it has no {@code reader}. */
  public record ReaderLookup(long generation, @Nullable ReaderOffsets reader) {}

  /** Readers, sorted by name. */
  public record ReaderList(List<ReaderOffsets> readers) {}

  /** End offsets by table id and bucket. */
  public record EndOffsets(Map<Integer, Map<Integer, Long>> tables) {}

  /** How many changes a reader is behind in some buckets. */
  public record Lag(String table, String reader, long changeCount) {}

  public record LagList(List<Lag> lags) {}

  /**
   * Needs the read permission. The first commit makes the caller the owner, who alone commits
   * later.
   */
  public static final RpcMethod<Commit, Empty> COMMIT =
      RpcMethod.of("readers.commit", Commit.class, Empty.class, Permission.AUTHENTICATED);

  /** For the reader's owner, or a caller with the admin permission on the table. */
  public static final RpcMethod<Reset, ReaderLookup> RESET =
      RpcMethod.of("readers.reset", Reset.class, ReaderLookup.class, Permission.AUTHENTICATED);

  /** Needs the read permission. */
  public static final RpcMethod<Selection, ReaderLookup> FIND =
      RpcMethod.of("readers.find", Selection.class, ReaderLookup.class, Permission.AUTHENTICATED);

  /** Needs the read permission. Only the page after the last reader is empty. */
  public static final RpcMethod<PageRequest, ReaderList> LIST_PAGE =
      RpcMethod.of(
          "readers.listPage", PageRequest.class, ReaderList.class, Permission.AUTHENTICATED);

  /** Like {@link #FIND}, but refuses a caller that may not commit to the reader. */
  public static final RpcMethod<Selection, ReaderLookup> RESUME =
      RpcMethod.of("readers.resume", Selection.class, ReaderLookup.class, Permission.AUTHENTICATED);

  /** Needs the admin permission on the table. */
  public static final RpcMethod<OwnerChange, Empty> SET_OWNER =
      RpcMethod.of("readers.setOwner", OwnerChange.class, Empty.class, Permission.AUTHENTICATED);

  /** Needs the admin permission on the table. */
  public static final RpcMethod<Deletion, Empty> DELETE =
      RpcMethod.of("readers.delete", Deletion.class, Empty.class, Permission.AUTHENTICATED);

  /** Computes the lag in the buckets that the calling node leads, for its metrics. */
  public static final RpcMethod<EndOffsets, LagList> COMPUTE_LAGS =
      RpcMethod.of("readers.computeLags", EndOffsets.class, LagList.class, Permission.NODE);

  private ReaderRpcs() {}

  public static void checkReaderName(String name) {
    checkArgument(
        name.length() <= Limits.MAX_NAME_LENGTH && NAME_SYNTAX.matcher(name).matches(),
        "invalid reader name '%s'; expected a letter or digit, then those or '_.-', %s characters at most",
        name,
        Limits.MAX_NAME_LENGTH);
  }
}
