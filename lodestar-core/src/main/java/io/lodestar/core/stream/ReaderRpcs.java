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

/** The calls for named readers, whose offsets the controller stores. All are idempotent. */
public final class ReaderRpcs {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");

  /** Sets the next offset of some buckets, and leaves the reader's other buckets as they are. */
  public record Commit(TableReference table, String name, Map<Integer, Long> offsets) {}

  /** Selects one reader of a table or, without a name, all of them. */
  public record Selection(TableReference table, @Nullable String name) {}

  /** The next offsets of a reader, by bucket. */
  public record ReaderOffsets(String name, Map<Integer, Long> offsets, long commitTimeMicros) {}

  /** Readers, sorted by name. */
  public record ReaderList(List<ReaderOffsets> readers) {}

  /** End offsets by table id and bucket. */
  public record EndOffsets(Map<Integer, Map<Integer, Long>> tables) {}

  /** How many changes a reader is behind in some buckets. */
  public record Lag(String table, String reader, long changeCount) {}

  public record LagList(List<Lag> lags) {}

  /** Needs the read permission. */
  public static final RpcMethod<Commit, Empty> COMMIT =
      RpcMethod.of("readers.commit", Commit.class, Empty.class, Permission.AUTHENTICATED);

  /** Needs the read permission. */
  public static final RpcMethod<Selection, ReaderList> LIST =
      RpcMethod.of("readers.list", Selection.class, ReaderList.class, Permission.AUTHENTICATED);

  /** Needs the admin permission on the table, and a name. */
  public static final RpcMethod<Selection, Empty> DELETE =
      RpcMethod.of("readers.delete", Selection.class, Empty.class, Permission.AUTHENTICATED);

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
