package io.lodestar.testkit.verify;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStream;
import io.lodestar.core.bytes.Bytes;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Creates random values, and finds them in files without any of the product's readers.
 *
 * <p>It matches every fragment of 8 bytes, raw and within Zstandard frames. That covers the WAL and
 * the index too: their symbol tables have 8-byte entries, and a random value that is in no symbol
 * table is stored as literals.
 */
public final class ValueSearcher {
  private static final int VALUE_LENGTH = 32;
  private static final int ZSTD_MAGIC = 0xFD2FB528;
  private static final int NO_VALUE = -1;

  private final RandomGenerator random;
  private final List<byte[]> values = new ArrayList<>();
  private final Long2IntOpenHashMap valueIdsByFragment = new Long2IntOpenHashMap();

  public ValueSearcher(RandomGenerator random) {
    this.random = random;
    valueIdsByFragment.defaultReturnValue(NO_VALUE);
  }

  /** Returns the id of a new value. Ids are consecutive from 0. */
  public int createValue() {
    byte[] value = new byte[VALUE_LENGTH];
    random.nextBytes(value);
    for (int offset = 0; offset <= VALUE_LENGTH - Long.BYTES; offset++) {
      valueIdsByFragment.put(Bytes.getLong(value, offset), values.size());
    }
    values.add(value);
    return values.size() - 1;
  }

  public byte[] getValue(int valueId) {
    return values.get(valueId);
  }

  /** Returns the ids of the values of which {@code content} has a fragment. */
  public BitSet findValues(byte[] content) {
    BitSet valueIds = findRawValues(content);
    for (int offset = 0; offset <= content.length - Integer.BYTES; offset++) {
      if (Bytes.getInt(content, offset) == ZSTD_MAGIC) {
        valueIds.or(findRawValues(decompressFrame(content, offset)));
      }
    }
    return valueIds;
  }

  private BitSet findRawValues(byte[] content) {
    var valueIds = new BitSet();
    for (int offset = 0; offset <= content.length - Long.BYTES; offset++) {
      long fragment = Bytes.getLong(content, offset);
      // Most of a WAL's files is zeros.
      int valueId = fragment == 0 ? NO_VALUE : valueIdsByFragment.get(fragment);
      if (valueId != NO_VALUE) {
        valueIds.set(valueId);
      }
    }
    return valueIds;
  }

  private static byte[] decompressFrame(byte[] content, int offset) {
    var output = new ByteArrayOutputStream();
    try (var input =
        new ZstdInputStream(
            new ByteArrayInputStream(content, offset, content.length - offset),
            RecyclingBufferPool.INSTANCE)) {
      input.transferTo(output);
    } catch (IOException _) {
      // The bytes after the frame are no frame, and output has all that preceded them.
    }
    return output.toByteArray();
  }
}
