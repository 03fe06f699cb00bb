package io.lodestar.history;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.CollectionTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Commits the metadata of a table that takes 3.7 TB a day in 4,000 buckets, without data files. The
 * days are committed as the files that compaction would leave, eight windows per commit; the last
 * part is committed as 60 nodes would tier it.
 */
final class SimulatedHistory {
  static final int BUCKET_COUNT = 4000;
  static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  static final long START_MICROS = 20_000 * DAY_MICROS;

  private static final long BYTES_PER_DAY = 2_000_000_000_000_000L / 547;
  private static final int BYTES_PER_CHANGE = 35;
  private static final int WINDOWS_PER_DAY = 27;
  private static final int WINDOWS_PER_COMMIT = 8;
  private static final int SERVER_COUNT = 60;
  private static final long ROWS_PER_BUCKET = 250_000_000;
  private static final int FILES_PER_BASE = 20;
  private static final long FILE_BYTES = HistoryOptions.DEFAULT.targetFileBytes();

  final TableInfo table =
      new TableInfo(1, new UUID(1, 1), "large", TestTable.SCHEMA, BUCKET_COUNT, 3, Map.of());

  private final HistoryReader reader;
  private final TableStore store;
  private final RandomGenerator random = new SplittableRandom(1);
  private final long[] offsets = new long[BUCKET_COUNT];
  private Commit commit = new Commit("", Head.createEmpty(table, START_MICROS));
  private long nowMicros = START_MICROS;

  SimulatedHistory(BlobStore blobs) {
    reader = TestTable.createReader(blobs);
    store = reader.getStore().getTable(table.uuid());
  }

  Commit getCommit() {
    return commit;
  }

  void commitDays(int dayCount) {
    List<ChangelogFile> files = new ArrayList<>();
    int windowCount = dayCount * WINDOWS_PER_DAY;
    for (int window = 1; window <= windowCount; window++) {
      long endMicros = START_MICROS + window * DAY_MICROS / WINDOWS_PER_DAY;
      List<FileRange> ranges = new ArrayList<>();
      long byteCount = 0;
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        ranges.add(createRange(bucket, nowMicros, endMicros));
        byteCount += ranges.getLast().countChanges() * BYTES_PER_CHANGE;
        if (byteCount >= FILE_BYTES || bucket == BUCKET_COUNT - 1) {
          files.add(createFile(ranges));
          ranges = new ArrayList<>();
          byteCount = 0;
        }
      }
      nowMicros = endMicros;
      if (window % WINDOWS_PER_COMMIT == 0 || window == windowCount) {
        commitUpdate(new HistoryUpdate.AppendFiles(files, true));
        files = new ArrayList<>();
        commitDueBases();
      }
    }
  }

  /** Every 5 s, commits the files of the sixth of the nodes whose 30 s interval has ended. */
  void commitTieredFiles(int commitCount) {
    long intervalMicros = TimeUnit.SECONDS.toMicros(30);
    long startMicros = nowMicros;
    for (int index = 0; index < commitCount; index++) {
      long fromMicros = startMicros + index / 6 * intervalMicros;
      List<ChangelogFile> files = new ArrayList<>();
      for (int node = index % 6; node < SERVER_COUNT; node += 6) {
        List<FileRange> ranges = new ArrayList<>();
        for (int bucket = node; bucket < BUCKET_COUNT; bucket += SERVER_COUNT) {
          ranges.add(createRange(bucket, fromMicros, fromMicros + intervalMicros));
        }
        files.add(createFile(ranges));
      }
      nowMicros += intervalMicros / 6;
      commitUpdate(new HistoryUpdate.AppendFiles(files));
    }
  }

  void collectGarbage() {
    new CollectionTask(table.uuid(), commit.headName(), commit.head().sequence()).run(reader, 0);
  }

  /** Follows the rule that a bucket gets a base once its changes outweigh its rows. */
  private void commitDueBases() {
    Head head = commit.head();
    if (offsets[0] - head.baseSummaries().getFirst().endOffset() < ROWS_PER_BUCKET) {
      return;
    }
    var names = new ObjectNames(head.sequence(), random.nextLong());
    List<Base> bases = new ArrayList<>();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      List<Base.BaseFile> files = new ArrayList<>();
      for (int part = 0; part < FILES_PER_BASE; part++) {
        files.add(
            new Base.BaseFile(
                names.newBaseName(),
                FILE_BYTES,
                ROWS_PER_BUCKET / FILES_PER_BASE,
                offsets[bucket] * part / FILES_PER_BASE,
                offsets[bucket] * (part + 1) / FILES_PER_BASE));
      }
      bases.add(Base.of(bucket, offsets[bucket], head.tiered().timestamps()[bucket], files));
    }
    commitUpdate(new HistoryUpdate.AddBases(bases));
  }

  private FileRange createRange(int bucket, long fromMicros, long toMicros) {
    double changesPerMicro = (double) BYTES_PER_DAY / BYTES_PER_CHANGE / BUCKET_COUNT / DAY_MICROS;
    long startOffset = offsets[bucket];
    offsets[bucket] +=
        (long) ((toMicros - fromMicros) * changesPerMicro * random.nextDouble(0.5, 1.5));
    return new FileRange(
        bucket,
        startOffset,
        offsets[bucket],
        fromMicros + random.nextInt(5000),
        toMicros - 1 - random.nextInt(5000));
  }

  private ChangelogFile createFile(List<FileRange> ranges) {
    String name = new ObjectNames(commit.head().sequence(), random.nextLong()).newChangelogName();
    long changeCount = ranges.stream().mapToLong(FileRange::countChanges).sum();
    return new ChangelogFile(name, changeCount * BYTES_PER_CHANGE, 0, ranges);
  }

  private void commitUpdate(HistoryUpdate update) {
    var context =
        new Commit.Context(
            store,
            HistoryOptions.DEFAULT.baseMinChanges(),
            table,
            Set.of(),
            nowMicros,
            nowMicros,
            random.nextLong());
    commit = Commit.write(commit.head(), update, context);
    store.writeMarker(commit.createMarker());
  }
}
