package io.lodestar.modeltest;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;

import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.harness.StorageInspector;
import io.lodestar.modeltest.write.RandomWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The states of storage in which every table is read, in the order in which they are reached. */
enum Phase {
  /** All changes are only in the WAL. */
  HOT {
    @Override
    RandomTable prepareTable(RandomTable table, Random random) throws IOException {
      return writeHotChanges(table, random);
    }
  },

  /** All changes are only in the files that tiering wrote. */
  COLD {
    @Override
    RandomTable prepareTable(RandomTable table, Random random) throws IOException {
      RandomWriter.writeRandomly(table, random);
      var inspector = new StorageInspector(table);
      inspector.waitUntilColdBelow(table.model().getEndOffsets());
      inspector.assertNotCompacted();
      table.model().markAllTiered();
      return table;
    }
  },

  /** The older changes are only in files, and the newer ones only in the WAL. */
  MIXED {
    @Override
    RandomTable prepareTable(RandomTable table, Random random) throws IOException {
      return writeHotChanges(table, random);
    }
  },

  /**
   * All changes are in compacted files. There are bases at the end and at earlier offsets. In some
   * tables the older changes have expired.
   */
  COMPACTED {
    @Override
    RandomTable prepareTable(RandomTable table, Random random) throws IOException {
      var inspector = new StorageInspector(table);
      inspector.waitUntilCompacted();
      if (drawChance(random, 0.3)) {
        table.expireAllChanges();
      }
      RandomWriter.writeRandomly(table, random);
      inspector.waitUntilCompacted();
      table.model().markAllTiered();
      return table;
    }
  },

  /** The table is a copy whose index was filled from history, with hot changes of its own. */
  RESTORED {
    @Override
    RandomTable prepareTable(RandomTable table, Random random) throws IOException {
      RandomTable source = random.nextBoolean() ? writeHotChanges(table, random) : table;
      return writeHotChanges(source.restoreCopy(random), random);
    }
  };

  /** Brings a table from the previous phase into this one, and returns the table to read. */
  abstract RandomTable prepareTable(RandomTable table, Random random) throws IOException;

  int getIndex() {
    return List.of(values()).indexOf(this);
  }

  Map<String, String> getServerSettings() {
    return switch (this) {
      case HOT, MIXED, RESTORED -> Map.of("tiering.interval", "1d");
      case COLD -> Map.of("tiering.interval", "300ms");
      case COMPACTED ->
          Map.of(
              "tiering.interval",
              "300ms",
              "history.compaction-interval",
              "500ms",
              "history.base-interval",
              "500ms",
              "history.file-size",
              "256KiB");
    };
  }

  private static RandomTable writeHotChanges(RandomTable table, Random random) throws IOException {
    new StorageInspector(table).waitUntilColdBelow(table.model().getTieredOffsets());
    RandomWriter.writeRandomly(table, random);
    return table;
  }
}
