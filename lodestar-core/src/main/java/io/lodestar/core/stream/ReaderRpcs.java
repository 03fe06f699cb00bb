package io.lodestar.core.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The calls for named readers, whose offsets the controller stores.
 *
 * <p>A copy of a call can arrive long after another copy was answered. So a commit or a deletion
 * names the registry's version from just before it was sent, and does nothing if one of its offsets
 * has changed since.
 */
public final class ReaderRpcs {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");

  /** Sets the next offset of some buckets, and leaves the reader's other buckets as they are. */
  public record Commit(
      TableReference table,
      String name,
      Map<Integer, Long> offsets,
      Map<Integer, Integer> epochs,
      long baseVersion) {}

  /** Forgets a reader. */
  public record Deletion(TableReference table, String name, long baseVersion) {}

  /** Gives a reader to the caller named {@code owner}. */
  public record OwnerChange(TableReference table, String name, String owner, long baseVersion) {}

  /** The number of commits and deletions that were applied in the cluster. */
  public record RegistryVersion(long version) {}

  /** A call that was not {@code applied} can be repeated with a newer {@code baseVersion}. */
  public record EditResult(boolean applied) {}

  /** Selects one reader of a table. */
  public record Selection(TableReference table, String name) {}

  /** Selects the readers that follow {@code afterName}, or the first ones if that is null. */
  public record PageRequest(TableReference table, @Nullable String afterName) {}

  /**
   * The next offsets of a reader and their epochs, by bucket. {@code owner} is empty if it has
   * none.
   */
  public record ReaderOffsets(
      String name,
      String owner,
      Map<Integer, Long> offsets,
      Map<Integer, Integer> epochs,
      long commitTimeMicros) {}

  /** Readers, sorted by name. */
  public record ReaderList(List<ReaderOffsets> readers) {}

  /** End offsets by table id and bucket. */
  public record EndOffsets(Map<Integer, Map<Integer, Long>> tables) {}

  /** How many changes a reader is behind in some buckets. */
  public record Lag(String table, String reader, long changeCount) {}

  public record LagList(List<Lag> lags) {}

  public static final RpcMethod<Empty, RegistryVersion> GET_VERSION =
      RpcMethod.of(
          "readers.getVersion", Empty.class, RegistryVersion.class, Permission.AUTHENTICATED);

  /**
   * Needs the read permission. The first commit makes the caller the owner, who alone commits
   * later.
   */
  public static final RpcMethod<Commit, EditResult> COMMIT =
      RpcMethod.of("readers.commit", Commit.class, EditResult.class, Permission.AUTHENTICATED);

  /** Needs the read permission. */
  public static final RpcMethod<Selection, ReaderList> LIST =
      RpcMethod.of("readers.list", Selection.class, ReaderList.class, Permission.AUTHENTICATED);

  /** Needs the read permission. Only the page after the last reader is empty. */
  public static final RpcMethod<PageRequest, ReaderList> LIST_PAGE =
      RpcMethod.of(
          "readers.listPage", PageRequest.class, ReaderList.class, Permission.AUTHENTICATED);

  /** Like {@link #LIST}, but refuses a caller that may not commit to the selected readers. */
  public static final RpcMethod<Selection, ReaderList> RESUME =
      RpcMethod.of("readers.resume", Selection.class, ReaderList.class, Permission.AUTHENTICATED);

  /** Needs the admin permission on the table. */
  public static final RpcMethod<OwnerChange, EditResult> SET_OWNER =
      RpcMethod.of(
          "readers.setOwner", OwnerChange.class, EditResult.class, Permission.AUTHENTICATED);

  /** Needs the admin permission on the table. */
  public static final RpcMethod<Deletion, EditResult> DELETE =
      RpcMethod.of("readers.delete", Deletion.class, EditResult.class, Permission.AUTHENTICATED);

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
