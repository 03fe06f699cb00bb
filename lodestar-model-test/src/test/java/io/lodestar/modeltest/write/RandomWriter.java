package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.modeltest.generator.TableShape;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.Operation;
import io.lodestar.modeltest.model.Outcome;
import io.lodestar.modeltest.model.WriteRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Applies random writes and schema changes to a table and its model, and compares the outcomes. */
public final class RandomWriter {
  private static final int ROUND_COUNT = 3;

  /** More changes than a Parquet page holds, even after the writes that fail. */
  private static final int BULK_WRITE_COUNT = 6000;

  private RandomWriter() {}

  /** Makes at least one change. */
  public static void writeRandomly(RandomTable table, Random random) throws IOException {
    Map<Integer, Long> initialOffsets = table.model().getEndOffsets();
    try (var follower = new ChangeFollower(table)) {
      if (TableShape.ofSeed(table.seed()) == TableShape.MANY_ROWS
          && table.model().listChangesBelow(initialOffsets).isEmpty()) {
        submitRandomWrites(table, random, WriteInterface.JAVA_PIPELINED, BULK_WRITE_COUNT);
        follower.verifyNewChanges("the bulk write");
      }
      for (int round = 0;
          round < ROUND_COUNT || table.model().getEndOffsets().equals(initialOffsets);
          round++) {
        if (drawChance(random, 0.25)) {
          table.changeSchema(random);
        }
        // Most tables never have a TTL, since their files have another layout.
        if (table.seed() % 3 == 1 && round == 1 && random.nextBoolean()) {
          RowExpiry.expireAllRows(table, random);
          follower.verifyNewChanges("the expiry");
        }
        follower.verifyNewChanges(writeRound(table, random));
      }
    }
  }

  /** Writes through one interface, and returns its description. */
  private static String writeRound(RandomTable table, Random random) throws IOException {
    if (drawChance(random, 0.3)) {
      return "the import of " + FileImporter.importRandomRows(table, random, random.nextInt(1, 20));
    }
    if (drawChance(random, 0.2)) {
      TransactionWriter.commitRandomTransactions(table, random, random.nextInt(1, 10));
      return "transactions";
    }
    WriteInterface writer = pickOne(random, List.of(WriteInterface.values()));
    submitRandomWrites(table, random, writer, random.nextInt(1, writer.isPipelined() ? 80 : 15));
    return writer.name();
  }

  static void submitRandomWrites(
      RandomTable table, Random random, WriteInterface writer, int writeCount) {
    List<List<Operation>> writes = new ArrayList<>();
    List<Outcome> expected = new ArrayList<>();
    while (writes.size() < writeCount) {
      writes.add(table.operations().drawWrite(random, table.model()));
      expected.add(WriteRules.applyWrite(table.model(), writes.getLast()));
    }
    List<Outcome> actual = writer.submitWrites(table, random, writes);
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < writeCount; index++) {
      assertThat(actual.get(index))
          .as("outcome through %s of %s", writer, writes.get(index))
          .isEqualTo(expected.get(index));
    }
  }
}
