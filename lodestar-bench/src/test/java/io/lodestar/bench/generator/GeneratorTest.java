package io.lodestar.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.github.luben.zstd.Zstd;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.workload.WorkloadFile;
import io.lodestar.bench.workload.WorkloadTable;
import io.lodestar.core.bytes.ByteWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(doubles = {0.75, 0.99, 1, 1.3})
  void zipfFrequenciesFollowPowerLaw(double exponent) {
    int drawCount = 1_000_000;
    int[] counts = new int[1000];
    var sampler = new ZipfSampler(counts.length, exponent);
    for (int i = 0; i < drawCount; i++) {
      counts[(int) sampler.drawRank(random)]++;
    }

    double sum =
        IntStream.rangeClosed(1, counts.length).mapToDouble(k -> Math.pow(k, -exponent)).sum();
    for (int rank : new int[] {0, 1, 2, 9}) {
      assertThat((double) counts[rank])
          .isCloseTo(drawCount * Math.pow(rank + 1, -exponent) / sum, withinPercentage(3));
    }
  }

  @Test
  void hotKeyIsSharedByProcessesAndMovesEveryInterval() {
    WorkloadFile file = readReferenceWorkload();
    file.scaleTables("keys", 10_000);
    WorkloadTable table = file.toWorkload().tables().getFirst();

    long hotKey = findHottestKey(new KeyChooser(table, 7, 0, 2), 1_000_000);

    assertThat(findHottestKey(new KeyChooser(table, 7, 1, 2), 59_000_000)).isEqualTo(hotKey);
    assertThat(findHottestKey(new KeyChooser(table, 7, 0, 2), 61_000_000)).isNotEqualTo(hotKey);
    assertThat(findHottestKey(new KeyChooser(table, 8, 0, 2), 1_000_000)).isNotEqualTo(hotKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "bigint", "string", "bytes", "uuid"})
  void keysDecodeToTheirIds(String type) {
    WorkloadFile file = readReferenceWorkload();
    file.setField("tables.0.columns.1.type", type);
    TableModel table = TableModel.createModels(file.toWorkload(), "").getFirst();
    var rows = new RowGenerator(table, random);

    random
        .longs(1000, 0, table.getKeyCapacity())
        .forEach(
            id -> assertThat(table.getKeyCodec().decodeKeyId(rows.generateKey(id))).isEqualTo(id));
  }

  @Test
  void referenceRowsCompressAtMostFourToOne() {
    TableModel table = TableModel.createModels(readReferenceWorkload().toWorkload(), "").getFirst();
    var rows = new RowGenerator(table, random);
    int rowCount = 20_000;
    long compressedByteCount = 0;
    // Column by column, which compresses best.
    for (int column : table.getAllColumns()) {
      var values = new ByteWriter();
      for (int i = 0; i < rowCount; i++) {
        Row row = rows.generateWrite(random.nextLong(table.getKeyCapacity()), 0, i);
        if (row.hasBytes(column)) {
          values.writeBytes(row.getArray(column), row.getOffset(column), row.getLength(column));
        } else {
          values.writeLong(row.getLong(column));
        }
      }
      compressedByteCount +=
          Zstd.compress(Arrays.copyOf(values.getArray(), values.getLength()), 9).length;
    }

    assertThat(200.0 * rowCount / compressedByteCount).isBetween(2.0, 4.0);
  }

  private long findHottestKey(KeyChooser keys, long timeMicros) {
    Map<Long, Integer> counts = new HashMap<>();
    for (int i = 0; i < 50_000; i++) {
      counts.merge(keys.chooseKeyId(random, timeMicros), 1, Integer::sum);
    }
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static WorkloadFile readReferenceWorkload() {
    return WorkloadFile.readFile(Path.of("../workloads/memory.yaml"));
  }
}
