package io.lodestar.server.bucket.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.TransactionPart;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.bucket.evaluation.PartEvaluator;
import io.lodestar.server.bucket.request.RequestRefusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The checks of a transaction at its coordinator, which precede the search for its key. */
public final class TransactionChecks {
  private TransactionChecks() {}

  /** Throws {@link IllegalArgumentException} or {@link MalformedDataException} on invalid input. */
  public static List<TransactionPart> readParts(WriteRequestBatch batch) {
    var input = new ByteReader(batch.frame(), batch.operationsOffset(), batch.operationsLength());
    int length = input.readVarInt();
    List<TransactionPart> parts =
        TransactionPart.readParts(batch.frame(), input.skip(length), length);
    checkArgument(
        parts.stream().anyMatch(part -> part.groupId() == batch.groupId()),
        "the transaction has no operation in bucket %s, to which it was sent",
        GroupIds.format(batch.groupId()));
    return parts;
  }

  /** Returns why the caller cannot write to some part's bucket, or null. */
  public static @Nullable RequestRefusal checkTables(
      List<TransactionPart> parts, Caller caller, ClusterMetadata metadata) {
    for (TransactionPart part : parts) {
      int tableId = GroupIds.getTableId(part.groupId());
      int bucket = GroupIds.getBucket(part.groupId());
      TableMetadata table = metadata.tables().get(tableId);
      if (table == null) {
        // The key may have a result from before a drop. A new one is rejected later.
        if (!metadata.isTableRemoved(tableId)) {
          return refusePart(part, Refusal.NOT_READY, "the leader does not know tableId=" + tableId);
        }
      } else if (!caller.hasPermission(Permission.WRITE, table.info().name())) {
        return refusePart(
            part,
            Refusal.PERMISSION_DENIED,
            caller.formatDenial(Permission.WRITE, table.info().name()));
      } else if (bucket < 0 || bucket >= table.info().bucketCount()) {
        return refusePart(
            part, Refusal.INVALID, "table '" + table.info().name() + "' has no bucket " + bucket);
      } else if (isOutdated(part.schemaId(), table.info().schema())) {
        return refusePart(
            part, Refusal.SCHEMA_OUTDATED, "table '" + table.info().name() + "' was altered");
      }
    }
    return null;
  }

  private static RequestRefusal refusePart(TransactionPart part, Refusal refusal, String error) {
    return new RequestRefusal(
        refusal, PartEvaluator.Verdict.formatError(part.operationIndexes()[0], error));
  }

  /** Returns whether a column's name or type may have changed since {@code schemaId}. */
  private static boolean isOutdated(int schemaId, Schema schema) {
    return schema.hasPrefix(schemaId) && schema.isAlteredAfter(Schema.extractVersion(schemaId));
  }
}
