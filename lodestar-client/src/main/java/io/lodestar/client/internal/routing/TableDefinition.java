package io.lodestar.client.internal.routing;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.schema.UnknownColumnException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest definition of a table that a client has seen. Its schema version only rises. It
 * becomes invalid if the table is dropped or loses a schema change. Only the event loop may change
 * it.
 */
public final class TableDefinition {
  private final EventLoop loop;
  private final boolean isBoundToName;
  private final Runnable onInvalidated;
  private volatile TableInfo info;
  private volatile boolean unconfirmed;
  private volatile @Nullable LodestarException failure;

  TableDefinition(EventLoop loop, TableInfo info, boolean isBoundToName, Runnable onInvalidated) {
    this.isBoundToName = isBoundToName;
    this.loop = loop;
    this.info = info;
    this.onInvalidated = onInvalidated;
  }

  /** Returns the exception for a name that only a node without a controller has denied. */
  public static LodestarException newUnconfirmedException(String denial, Throwable cause) {
    return new LodestarException(
        ErrorCode.UNAVAILABLE,
        denial + ", but the node cannot reach the controller to confirm that",
        cause);
  }

  /** Returns whether the last fresh routing came from a node without a controller. */
  public boolean isUnconfirmed() {
    return unconfirmed;
  }

  /** Returns the exception for a column that is still unknown after a refresh. */
  public RuntimeException toUnknownColumnFailure(UnknownColumnException cause) {
    return unconfirmed ? newUnconfirmedException(String.valueOf(cause.getMessage()), cause) : cause;
  }

  /**
   * Takes the schema changes after {@code version}, which a bucket's leader sent.
   *
   * @return false if they are invalid
   */
  public boolean applyChanges(long version, String changes) {
    Schema schema = info.schema();
    try {
      List<SchemaChange> unknown =
          SchemaChange.parseList(changes).stream().skip(schema.getVersion() - version).toList();
      schema = unknown.isEmpty() ? schema : schema.withChanges(unknown);
    } catch (IllegalArgumentException e) {
      return false;
    }
    updateInfo(info.withSchema(schema));
    return true;
  }

  /** Throws if {@code stored}, the schema of rows to be read, conflicts with it. On any thread. */
  public void verifySchema(Schema stored) {
    if (info.schema().conflictsWith(stored)) {
      loop.execute(this::markSchemaLost);
      throw newSchemaLostException();
    }
  }

  /** Invalidates it, because requests are encoded with columns that the table may lack. */
  public void markSchemaLost() {
    if (failure == null) {
      invalidate(newSchemaLostException());
    }
  }

  TableInfo getInfo() {
    return info;
  }

  @Nullable LodestarException getFailure() {
    return failure;
  }

  void setUnconfirmed(boolean newUnconfirmed) {
    unconfirmed = newUnconfirmed;
  }

  void updateInfo(TableInfo newInfo) {
    if (newInfo.schema().conflictsWith(info.schema())) {
      markSchemaLost();
    } else if (isBoundToName && newInfo.schema().isTableRenamedAfter(info.schema().getVersion())) {
      // The schema stays, so leaders keep refusing the requests that are encoded with it.
      invalidate(
          new LodestarException(ErrorCode.NOT_FOUND, "table '" + info.name() + "' was renamed"));
    } else if (newInfo.schema().getColumnCount() >= info.schema().getColumnCount()) {
      info = newInfo;
    }
  }

  void markDropped() {
    invalidate(
        new LodestarException(ErrorCode.NOT_FOUND, "table '" + info.name() + "' was dropped"));
  }

  private void invalidate(LodestarException cause) {
    failure = cause;
    onInvalidated.run();
  }

  private LodestarException newSchemaLostException() {
    return new LodestarException(
        ErrorCode.FAILED_PRECONDITION,
        "table '"
            + info.name()
            + "' lost an added column when nodes were declared lost; open the table again");
  }
}
