package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The last page of each segment, or up to state format 5 the blocks, that an encoded state leaves
 * in its replica's {@link KeyStore}.
 */
public record KeyManifest(LongList numbers) {
  public static final KeyManifest EMPTY = new KeyManifest(LongList.of());

  public void write(ByteWriter output) {
    output.writeVarInt(numbers.size());
    long previous = 0;
    for (int index = 0; index < numbers.size(); index++) {
      output.writeVarLong(numbers.getLong(index) - previous);
      previous = numbers.getLong(index);
    }
  }

  public static KeyManifest read(ByteReader input) {
    var numbers = new LongArrayList();
    long number = 0;
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      number += input.readVarLong();
      numbers.add(number);
    }
    return new KeyManifest(numbers);
  }
}
