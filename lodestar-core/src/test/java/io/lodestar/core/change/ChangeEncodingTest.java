package io.lodestar.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.RandomRows;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ChangeEncodingTest {
  @Test
  void everySliceDecodesBothImages() {
    for (int seed = 0; seed < 500; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      Schema schema = RandomRows.drawSchema(random);
      Object[] firstRow = RandomRows.drawRow(schema, random);
      byte[] key = RandomRows.buildRow(schema, firstRow).toKey();
      List<Object[]> images = new ArrayList<>(Collections.singletonList(null));
      ByteWriter output = new ByteWriter();
      for (int offset = 0; offset < 10; offset++) {
        Object[] before = images.get(offset);
        Object[] after =
            before != null && random.nextInt(5) == 0
                ? null
                : changeColumns(schema, before == null ? firstRow : before, random);
        ChangeWriter.writeChange(
            output,
            schema,
            offset - 1,
            key,
            encodeValue(schema, before),
            encodeValue(schema, after));
        images.add(after);
      }

      int from = random.nextInt(10);
      int to = random.nextInt(from, 11);
      ChangeBatch batch = new ChangeBatch(3, 0, 7, 10, output.getArray(), 0, output.getLength());
      ChangeReader changes = new ChangeReader().wrap(batch.slice(from, to));
      RowReader row = new RowReader(schema);
      for (int offset = from; offset < to; offset++) {
        assertThat(changes.next()).isTrue();
        assertThat(changes.getOffset()).isEqualTo(offset);
        Object[] before = images.get(offset);
        Object[] after = images.get(offset + 1);
        assertThat(changes.getType())
            .isEqualTo(
                before == null
                    ? ChangeType.INSERT
                    : after == null ? ChangeType.DELETE : ChangeType.UPDATE);
        assertThat(changes.getPreviousOffset())
            .isEqualTo(before == null ? ChangeReader.NO_OFFSET : offset - 1);
        if (before != null) {
          changes.readBefore(row);
          assertThat(RandomRows.decodeRow(row)).as("seed %d", seed).isEqualTo(before);
        }
        if (after != null) {
          changes.readRow(row);
          assertThat(RandomRows.decodeRow(row)).as("seed %d", seed).isEqualTo(after);
        }
      }
      assertThat(changes.next()).isFalse();
    }
  }

  private static Object[] changeColumns(Schema schema, Object[] row, RandomGenerator random) {
    Object[] changed = row.clone();
    for (int column = 0; column < changed.length; column++) {
      if (!schema.isKeyColumn(column) && random.nextBoolean()) {
        changed[column] = RandomRows.drawValue(schema.getColumn(column), random);
      }
    }
    return changed;
  }

  private static byte[] encodeValue(Schema schema, Object[] row) {
    return row == null ? null : RandomRows.buildRow(schema, row).toValue();
  }
}
