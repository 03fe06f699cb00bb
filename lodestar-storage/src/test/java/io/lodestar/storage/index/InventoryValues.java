package io.lodestar.storage.index;

import io.lodestar.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Generates values like those of the table {@code inventory} in workloads/memory.yaml. */
public final class InventoryValues {
  /** That of a column with eight random bytes. */
  static final int WRITE_ID_OFFSET = 3;

  private InventoryValues() {}

  public static List<byte[]> generateValues(int count) {
    var random = new Random(1);
    String[] words = new String[1024];
    Arrays.setAll(words, _ -> new String(random.ints(7, 'a', 'z' + 1).toArray(), 0, 7) + " ");
    List<byte[]> values = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var value = new ByteWriter();
      value.writeBytes(new byte[] {10, 0, 0});
      value.writeLong(random.nextLong() >>> 8);
      value.writeLong(random.nextInt(500));
      value.writeInt(random.nextInt(50));
      value.writeLong(random.nextInt(99_999));
      value.writeInt(random.nextInt(8));
      value.writeLong(random.nextLong(1_800_000_000_000_000L, 1_830_000_000_000_000L));
      for (int minLength : new int[] {24, 16, 16, 24}) {
        var text = new StringBuilder();
        random.ints(7, 0, words.length).forEach(word -> text.append(words[word]));
        value.writeString(text.substring(0, minLength + random.nextInt(33)));
      }
      values.add(value.toByteArray());
    }
    return values;
  }
}
