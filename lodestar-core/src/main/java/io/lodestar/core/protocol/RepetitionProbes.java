package io.lodestar.core.protocol;

import com.google.common.base.Ascii;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Cells;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a write with an idempotency key that only an earlier schema can encode, for example
 * because it names a renamed column. If it repeats a write from before that change, it gets the
 * original result. Otherwise it is refused with its message, and the key stays unused.
 *
 * <pre>
 * byte KIND, long fingerprint, long bucketKeyHash, the message in UTF-8
 * </pre>
 */
public final class RepetitionProbes {
  private static final int KIND = 127;
  private static final int MAX_MESSAGE_LENGTH = 2000;

  /** Bounds the work for a request that no version accepts. */
  private static final int MAX_VERSION_COUNT = 16;

  private RepetitionProbes() {}

  /**
   * Returns a probe for each write of {@code encoder}, from the newest earlier version that it
   * accepts. Throws {@code failure}, which it threw for {@code schema}, if there is none.
   */
  public static List<byte[]> encodeProbes(
      Schema schema, Function<Schema, List<byte[]>> encoder, SchemaMismatchException failure) {
    int minVersion = getMinVersion(schema);
    for (int version = schema.getVersion() - 1; version >= minVersion; version--) {
      Schema earlier = schema.getPrefix(version);
      try {
        return encoder.apply(earlier).stream()
            .map(write -> encodeProbe(earlier, write, failure))
            .toList();
      } catch (SchemaMismatchException e) {
        // An even earlier version may accept it.
      }
    }
    throw failure;
  }

  /** Returns the earliest version of {@code schema} that a probe may stand for. */
  public static int getMinVersion(Schema schema) {
    return Math.max(schema.getUnalteredVersion(), schema.getVersion() - MAX_VERSION_COUNT);
  }

  public static boolean isProbe(byte[] array, int offset, int length) {
    return length > 1 + 2 * Long.BYTES && array[offset] == KIND;
  }

  public static long getFingerprint(byte[] probe) {
    return Bytes.getLong(probe, 1);
  }

  public static long getBucketKeyHash(byte[] array, int offset) {
    return Bytes.getLong(array, offset + 1 + Long.BYTES);
  }

  /** Returns the message of the only write of {@code batch} if that is a probe, else null. */
  public static @Nullable String findMessage(WriteRequestBatch batch) {
    int endOffset = batch.operationsOffset() + batch.operationsLength();
    int offset = Cells.getContentOffset(batch.frame(), batch.operationsOffset());
    int messageOffset = offset + 1 + 2 * Long.BYTES;
    return isProbe(batch.frame(), offset, endOffset - offset)
        ? new String(
            batch.frame(), messageOffset, endOffset - messageOffset, StandardCharsets.UTF_8)
        : null;
  }

  private static byte[] encodeProbe(Schema schema, byte[] write, SchemaMismatchException failure) {
    return encodeProbe(
        WriteFingerprints.computeFingerprint(schema, write),
        OperationWriter.hashBucketKey(schema, write, 0),
        failure);
  }

  /** A transaction passes 0 for {@code bucketKeyHash}, since it selects its bucket itself. */
  public static byte[] encodeProbe(long fingerprint, long bucketKeyHash, RuntimeException failure) {
    var output = new ByteWriter();
    output.writeByte(KIND);
    output.writeLong(fingerprint);
    output.writeLong(bucketKeyHash);
    output.writeBytes(
        Ascii.truncate(String.valueOf(failure.getMessage()), MAX_MESSAGE_LENGTH, "...")
            .getBytes(StandardCharsets.UTF_8));
    return output.toByteArray();
  }
}
