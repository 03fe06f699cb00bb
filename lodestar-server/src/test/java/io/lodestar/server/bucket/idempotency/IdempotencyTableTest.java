package io.lodestar.server.bucket.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.storage.wal.Wal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an epoch, a snapshot and a reset leave of the keys. Segments stay in memory here. */
class IdempotencyTableTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long FINGERPRINT = 6;

  private IdempotencyTable table = new IdempotencyTable(_ -> null);
  private long lastIndex;

  @Test
  void epochOnCompleteLogChangesNothing() {
    applyKey(1, NOW_MILLIS);
    startEpoch(/* keepsLog= */ true, /* mayLackEntries= */ false, 1);

    assertThat(listKnownIds()).containsExactly(1L);
    assertThat(table.getHorizonMillis()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "false, false"})
  void lossOrRestorePutsTheHorizonOneMinuteAhead(boolean keepsLog, boolean mayLackEntries) {
    startEpoch(keepsLog, mayLackEntries, 40);

    assertThat(table.getHorizonMillis()).isEqualTo(NOW_MILLIS + 60_000);
  }

  @Test
  void keptLogKeepsTheResultsOfItsChanges() {
    LongStream.rangeClosed(1, 3).forEach(id -> applyKey(id, NOW_MILLIS));
    // A snapshot has supplied the third key, whose change never arrived.
    startEpoch(/* keepsLog= */ true, /* mayLackEntries= */ true, 2);

    assertThat(listKnownIds()).containsExactly(1L, 2L);
    assertThat(findResult(3, NOW_MILLIS)).isEqualTo(KeyResult.ofUnknownOutcome(3, FINGERPRINT));
  }

  @Test
  void replacedLogKeepsOnlyResultsThatItShowsToBeCommitted() {
    applyKey(1, NOW_MILLIS);
    table.setCommittedIndex(lastIndex);
    applyKey(2, NOW_MILLIS);
    copyTable();
    startEpoch(/* keepsLog= */ false, /* mayLackEntries= */ true, 40);
    copyTable();
    assertThat(listKnownIds()).containsExactly(1L);

    applyKey(3, NOW_MILLIS);
    table.setCommittedIndex(lastIndex);
    startEpoch(/* keepsLog= */ false, /* mayLackEntries= */ true, 50);
    assertThat(listKnownIds()).as("after a second loss").containsExactly(1L, 3L);
  }

  @Test
  void everyKeyIsFoundOrBelowTheHorizonWhateverTheOrderOfTimes() {
    var random = new SplittableRandom(1);
    Map<Long, Long> millisById = new LinkedHashMap<>();
    for (int index = 0; index < 50_000; index++) {
      long id = random.nextLong();
      millisById.put(id, NOW_MILLIS + index + random.nextInt(-2000, 2000));
      applyKey(id, millisById.get(id));
      table.sealFullSegment(IdempotencyTable.MAX_SEGMENT_BYTES);
    }
    table.removeSegments(table.getSegments().size() * 3 / 4);
    copyTable();

    Map<Boolean, List<Long>> timesByPresence =
        millisById.keySet().stream()
            .collect(
                Collectors.partitioningBy(
                    id -> findResult(id, millisById.get(id)) != null,
                    Collectors.mapping(millisById::get, Collectors.toList())));
    assertThat(timesByPresence.get(true)).hasSizeGreaterThan(25_000);
    assertThat(Collections.max(timesByPresence.get(false))).isEqualTo(table.getHorizonMillis());
    assertThat(table.findOrdinal(NOW_MILLIS + 52_000, 0))
        .as("a segment for a new key")
        .isEqualTo(-1);
  }

  @Test
  void resetLowersOnlyHorizonInTheFutureAndWrongKeysCannotRaiseItAgain() {
    applyKey(1, NOW_MILLIS + 86_400_000);
    startEpoch(/* keepsLog= */ true, /* mayLackEntries= */ true, 1);
    applyReset(NOW_MILLIS + 10);
    applyReset(NOW_MILLIS + 20);
    assertThat(table.getHorizonMillis()).isEqualTo(NOW_MILLIS + 10);

    table.removeSegments(1);
    assertThat(table.getHorizonMillis()).isEqualTo(NOW_MILLIS + 10 + KeyIdentity.MAX_LEAD_MILLIS);
  }

  @Test
  void keyOfReleaseBefore030IsBelowTheHorizon() {
    var record = new ByteWriter();
    record.writeLong(NOW_MILLIS * 1000);
    new KeyResult(1, /* fingerprint= */ 7, WriteStatus.APPLIED, 0, "", true).write(record);
    applyRecord(Entries.LEGACY_KEY_RESULT, record);

    assertThat(table.isEmpty()).isTrue();
    assertThat(table.getHorizonMillis()).isEqualTo(NOW_MILLIS + KeyIdentity.MAX_LEAD_MILLIS);
  }

  /** Release 0.3.0 accepted any text, such as a key that names tomorrow's delivery slot. */
  @Test
  void keyOfRelease030IsFoundWhateverTimeItStates() {
    for (long id = 1; id <= 200; id++) {
      var record = new ByteWriter();
      record.writeLong(NOW_MILLIS * 1000);
      new KeyResult(id, FINGERPRINT, WriteStatus.APPLIED, 0, "", true).write(record);
      applyRecord(Entries.LEGACY_KEY_RESULT, record);
      table.sealFullSegment(IdempotencyTable.MAX_SEGMENT_BYTES);
    }
    copyTable();

    assertThat(table.getSegments()).hasSizeGreaterThan(1);
    assertThat(LongStream.rangeClosed(1, 200))
        .allMatch(id -> findResult(id, NOW_MILLIS + 86_400_000) != null);
  }

  @Test
  void filterHasFewFalsePositives() {
    var random = new SplittableRandom(1);
    byte[] filter = KeyBloomFilters.createFilter(16_000);
    random.longs(16_000).forEach(id -> KeyBloomFilters.addKey(filter, id));

    assertThat(
            random.longs(1_000_000).filter(id -> KeyBloomFilters.mayContainKey(filter, id)).count())
        .isLessThan(120);
  }

  /** The key's change has the offset {@code lastIndex} had before. */
  private void applyKey(long id, long creationMillis) {
    var record = new ByteWriter();
    record.writeLong(id);
    record.writeLong(FINGERPRINT);
    record.writeVarLong(creationMillis);
    record.writeByte(Entries.RESULT);
    record.writeByte(WriteStatus.APPLIED.getCode());
    record.writeVarLong(lastIndex);
    applyRecord(Entries.KEY, record);
  }

  private void applyReset(long nowMillis) {
    var record = new ByteWriter();
    record.writeVarLong(nowMillis);
    record.writeBoolean(true);
    applyRecord(Entries.KEY_HORIZON, record);
  }

  private void applyRecord(int kind, ByteWriter record) {
    table.applyRecord(kind, new ByteReader(record.toByteArray()), createEntry(0));
  }

  private void startEpoch(boolean keepsLog, boolean mayLackEntries, long endOffset) {
    table.startEpoch(
        new EpochStart(
            1, endOffset, keepsLog, mayLackEntries, UnreliableTimes.NONE, false, TermLog.EMPTY),
        createEntry(endOffset));
  }

  private AppliedEntry createEntry(long endOffset) {
    return new AppliedEntry(
        new LogPosition(++lastIndex, endOffset, NOW_MILLIS * 1000, 0, 0), 6, 0, 0);
  }

  private void copyTable() {
    var output = new ByteWriter();
    table.writeSnapshot(output);
    table = new IdempotencyTable(_ -> null);
    table.readSnapshot(new ByteReader(output.toByteArray()), BucketStateModule.STATE_VERSION);
  }

  private List<Long> listKnownIds() {
    return LongStream.rangeClosed(1, 3)
        .mapToObj(id -> findResult(id, NOW_MILLIS))
        .filter(result -> result != null && result.status() != null)
        .map(KeyResult::id)
        .toList();
  }

  private KeyResult findResult(long id, long creationMillis) {
    var loop = new ManualEventLoop(new SplittableRandom(1));
    var budget = new KeyBudget(MemoryAccount.withFixedLimit(0), 0);
    var search = new KeySearch(id, creationMillis);
    var pages = new KeyPages(loop, Reflection.newProxy(Wal.class, (_, _, _) -> null), 0);
    assertThat(search.resumeSearch(new KeyStore(loop, pages, budget, 0, table), () -> {})).isTrue();
    return search.findResult(table);
  }
}
