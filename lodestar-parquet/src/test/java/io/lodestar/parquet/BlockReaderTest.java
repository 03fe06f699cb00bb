package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.DecodedBlock;
import io.lodestar.parquet.RandomTable.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockReaderTest {
  private final RandomTable table = new RandomTable(1, 64, 2000);
  private int blockCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 64, 65, 4096, 4097, 20_000})
  void readsBackEveryChange(int changeCount) throws IOException {
    List<FileSlice> slices = table.appendFile(changeCount, 1, 5);
    assertThat(readChanges(null, slices)).isEqualTo(table.getChanges(slices));
  }

  @Test
  void readsRandomRangesAndProjectionsAcrossAnAddedColumn() throws IOException {
    ChangelogFileTest.checkRandomRanges(table, 3, this::readChanges);
  }

  @Test
  void readsOlderChangesUnderANewerSchema() throws IOException {
    table.appendChanges(0, 300);
    table.addColumn();
    table.appendChanges(0, 300);
    List<FileSlice> slices = table.writeFile(List.of(new OffsetRange(0, 0, 600)));
    assertThat(readChanges(null, slices)).isEqualTo(table.getChanges(0));
  }

  @Test
  void joinsAdjacentSmallBucketsAndSkipsTheOthers() throws IOException {
    List<FileSlice> slices =
        new ArrayList<>(table.appendFile(11, IntStream.range(0, 64).toArray()));
    slices.remove(20);
    assertThat(readChanges(null, slices)).isEqualTo(table.getChanges(slices));
    assertThat(blockCount).isEqualTo(2);

    List<FileSlice> clipped = RandomTable.clipSlices(slices, 2, 9);
    assertThat(readChanges(null, clipped)).isEqualTo(table.getChanges(clipped));
  }

  /** Uses one block for all reads, as a pool would. */
  private List<Change> readChanges(BitSet columns, List<FileSlice> slices) throws IOException {
    List<Change> changes = new ArrayList<>();
    DecodedBlock block = new DecodedBlock();
    BlockCursor cursor = new BlockCursor(RandomTable.EXTENDED_SCHEMA);
    try (BlockReader reader = new BlockReader(table.getOpener(), columns, slices)) {
      for (blockCount = 0; reader.readBlock(block); blockCount++) {
        for (cursor.wrap(block); cursor.next(); ) {
          ChangeType type = cursor.getType();
          changes.add(
              new Change(
                  cursor.getBucket(),
                  cursor.getOffset(),
                  cursor.getTimestampMicros(),
                  type,
                  cursor.getPreviousOffset(),
                  type == ChangeType.INSERT ? null : RandomTable.decodeRow(cursor.getBefore()),
                  type == ChangeType.DELETE ? null : RandomTable.decodeRow(cursor.getAfter())));
        }
      }
    }
    return changes;
  }
}
