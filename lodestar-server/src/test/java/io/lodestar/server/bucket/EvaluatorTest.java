package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.RetainedArrays;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.UpdateOperands;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.ComparisonParser;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.RowValidator;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.evaluation.Overlay;
import io.lodestar.server.bucket.evaluation.RowImage;
import io.lodestar.server.bucket.evaluation.RowSource;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.session.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Compares the evaluator with a map of rows, while entries are sealed and applied at random times.
 */
class EvaluatorTest {
  private static final Schema SCHEMA =
      Schema.parse("store INT, sku INT, stock INT NOT NULL, note STRING", "store", "sku")
          .withBucketKey("store");

  private record ModelRow(int stock, String note, long version) {}

  private record Result(WriteStatus status, long offset) {}

  private final Map<byte[], RowImage> appliedRows = new TreeMap<>(Arrays::compare);
  private final ArrayDeque<byte[]> unappliedEntries = new ArrayDeque<>();
  private final LogState state = new LogState();
  private final Overlay overlay = new Overlay();
  private final EntryBuilder entry = new EntryBuilder(state.getPosition());
  private final RandomGenerator random = new SplittableRandom(7);
  private final RowSource rowSource =
      new RowSource() {
        @Override
        public boolean find(byte[] key, int keyOffset, int keyLength, RowImage result) {
          RowImage row =
              appliedRows.getOrDefault(
                  Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength), new RowImage());
          result.set(row.version, row.array, row.valueOffset, row.valueLength);
          return random.nextInt(5) > 0;
        }

        @Override
        public void invalidate(byte[] key, int keyOffset, int keyLength) {}
      };
  private Evaluator evaluator = new Evaluator(SCHEMA);
  private Map<Integer, ModelRow> model = new HashMap<>();
  private long modelEndOffset;
  private long sequence;

  @Test
  void releasedEvaluatorRetainsNeitherTheRequestNorTheRow() throws IllegalAccessException {
    RowBuilder row = newKey(1).set("stock", 1).set("note", "n".repeat(100_000));
    for (Condition condition : List.of(Condition.ROW_ABSENT, Condition.ROW_EXISTS)) {
      var write = new ByteWriter();
      OperationWriter.writeUpsert(write, row, List.of(condition));
      evaluate(write.toByteArray());
    }
    assertThat(RetainedArrays.countBytes(evaluator)).isGreaterThan(200_000);

    evaluator.releaseInput();
    assertThat(RetainedArrays.countBytes(evaluator)).isLessThan(1000);
  }

  @Test
  void resultsAndRowsMatchTheModel() {
    List<Result> expectedResults = new ArrayList<>();
    for (int iteration = 0; iteration < 20_000; iteration++) {
      ByteWriter write = new ByteWriter();
      expectedResults.add(drawWrite(write));
      evaluate(write.toByteArray());
      if (random.nextInt(4) == 0) {
        sealEntry();
      }
      while (!unappliedEntries.isEmpty() && random.nextInt(4) == 0) {
        applyEntry();
      }
    }
    Session session = commitAll();

    assertThat(expectedResults)
        .map(Result::status)
        .containsAll(EnumSet.complementOf(EnumSet.of(WriteStatus.EXPIRED)));
    for (int index = 0; index < expectedResults.size(); index++) {
      assertThat(new Result(session.getStatus(index), session.getOffset(index)))
          .as("write %d", index)
          .isEqualTo(expectedResults.get(index));
    }
    Map<Integer, ModelRow> rows = new HashMap<>();
    RowReader reader = new RowReader(SCHEMA);
    appliedRows.forEach(
        (key, row) -> {
          reader.wrapKey(key, 0, key.length);
          reader.wrapValue(row.array, row.valueOffset);
          rows.put(
              reader.getInt(1),
              new ModelRow(reader.getInt(2), (String) reader.getObject(3), row.version));
        });
    assertThat(rows).isEqualTo(model);
  }

  @Test
  void capturedStateExcludesLaterEntries() {
    var write = new ByteWriter();
    Result unused = drawWrite(write);
    evaluate(write.toByteArray());
    commitAll();
    var expected = new ByteWriter();
    state.write(state.getPosition(), expected);
    var captured = state.capture();

    evaluate(write.toByteArray());
    sealEntry();
    applyEntry();
    assertThat(captured.get()).isEqualTo(expected.toByteArray());
  }

  @Test
  void nonFiniteIncrementsOfNullAreRejected() {
    Schema schema = Schema.parse("id INT, score DOUBLE", "id");
    evaluator = new Evaluator(schema);
    double[] amounts = {Double.POSITIVE_INFINITY, Double.NaN, 1.5};
    for (int id = 0; id < amounts.length; id++) {
      ByteWriter write = new ByteWriter();
      OperationWriter.writeUpdate(
          write,
          new RowBuilder(schema).set("id", id),
          new RowBuilder(schema).set("score", amounts[id]),
          List.of());
      evaluate(write.toByteArray());
    }
    Session session = commitAll();

    assertThat(List.of(session.getStatus(0), session.getStatus(1), session.getStatus(2)))
        .containsExactly(WriteStatus.REJECTED, WriteStatus.REJECTED, WriteStatus.APPLIED);
  }

  @Test
  void damagedWritesAreRejectedOrValid() {
    for (int iteration = 0; iteration < 50_000; iteration++) {
      ByteWriter write = new ByteWriter();
      Result unused = drawWrite(write);
      byte[] damaged =
          Arrays.copyOf(
              write.getArray(), Math.max(1, write.getLength() + random.nextInt(-4, 4) / 3));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(1 << random.nextInt(9));
      evaluate(damaged);
    }
    commitAll();
    assertThat(appliedRows).isNotEmpty();
    RowValidator validator = new RowValidator();
    appliedRows.forEach(
        (key, row) -> {
          validator.validateKey(SCHEMA, 2, key, 0, key.length);
          validator.validateValue(SCHEMA, row.array, row.valueOffset, row.valueLength);
        });
  }

  @Test
  void batchAcrossBucketKeysIsRejected() {
    ByteWriter write = new ByteWriter();
    OperationWriter.writeBatchHeader(write, 2);
    OperationWriter.writeUpsert(write, newKey(1).set("stock", 1), List.of());
    OperationWriter.writeUpsert(write, newKey(1).set("store", 2).set("stock", 1), List.of());
    evaluate(write.toByteArray());
    assertThat(commitAll().getError(0)).contains("must share their bucket key");
    assertThat(appliedRows).isEmpty();
  }

  /** Encodes a random write, applies it to the model, and returns its expected result. */
  private Result drawWrite(ByteWriter output) {
    int count = random.nextInt(4) == 0 ? random.nextInt(1, 5) : 1;
    if (count > 1) {
      OperationWriter.writeBatchHeader(output, count);
    }
    Map<Integer, ModelRow> changed = new HashMap<>(model);
    WriteStatus status = WriteStatus.APPLIED;
    int evaluatedCount = 0;
    for (int index = 0; index < count; index++) {
      WriteStatus operationStatus = drawOperation(output, changed, modelEndOffset + index);
      if (status == WriteStatus.APPLIED) {
        status = operationStatus;
        evaluatedCount++;
      }
    }
    if (status != WriteStatus.APPLIED) {
      // The result of a batch has the number of its failed operation instead of an offset.
      return new Result(status, count > 1 && status != WriteStatus.REJECTED ? evaluatedCount : 0);
    }
    model = changed;
    modelEndOffset += count;
    return new Result(status, modelEndOffset - count);
  }

  private WriteStatus drawOperation(ByteWriter output, Map<Integer, ModelRow> rows, long offset) {
    int sku = random.nextInt(6);
    ModelRow old = rows.get(sku);
    long version = old == null || random.nextBoolean() ? 0 : old.version();
    int conditionKind = random.nextInt(12);
    List<? extends Condition> conditions =
        switch (conditionKind) {
          case 0 -> List.of(Condition.ROW_ABSENT);
          case 1 -> List.of(Condition.ROW_EXISTS, new Condition.VersionEquals(version));
          case 2 -> ComparisonParser.parse(SCHEMA, "note IS NOT NULL AND stock >= 0");
          default -> List.of();
        };
    boolean holds =
        switch (conditionKind) {
          case 0 -> old == null;
          case 1 -> old != null && old.version() == version;
          case 2 -> old != null && old.note() != null && old.stock() >= 0;
          default -> true;
        };
    int number = random.nextInt();
    String note = random.nextBoolean() ? null : "n".repeat(random.nextInt(200));
    WriteStatus status = WriteStatus.APPLIED;
    switch (random.nextInt(5)) {
      case 4 -> {
        String bound = "n".repeat(random.nextInt(200));
        var operands = new UpdateOperands(SCHEMA);
        operands.setOperand(2, OperationWriter.MIN, number);
        operands.setOperand(3, OperationWriter.MAX, bound);
        OperationWriter.writeUpdateWithOperands(output, newKey(sku), operands, conditions);
        boolean keepsNote = old != null && old.note() != null && old.note().compareTo(bound) > 0;
        rows.put(
            sku,
            new ModelRow(
                old == null ? number : Math.min(old.stock(), number),
                keepsNote ? old.note() : bound,
                offset));
      }
      case 0 -> {
        OperationWriter.writeUpsert(
            output, newKey(sku).set("stock", number).set("note", note), conditions);
        rows.put(sku, new ModelRow(number, note, offset));
      }
      case 1 -> {
        OperationWriter.writeUpdate(output, newKey(sku).set("note", note), null, conditions);
        status = old == null ? WriteStatus.REJECTED : status;
        rows.put(sku, new ModelRow(old == null ? 0 : old.stock(), note, offset));
      }
      case 2 -> {
        OperationWriter.writeUpdate(
            output, newKey(sku), new RowBuilder(SCHEMA).set("stock", number), conditions);
        long sum = (long) number + (old == null ? 0 : old.stock());
        status = sum != (int) sum ? WriteStatus.REJECTED : status;
        rows.put(sku, new ModelRow((int) sum, old == null ? null : old.note(), offset));
      }
      default -> {
        OperationWriter.writeDelete(output, newKey(sku), conditions);
        status = rows.remove(sku) == null ? WriteStatus.NOT_FOUND : status;
      }
    }
    return holds ? status : WriteStatus.CONDITION_FAILED;
  }

  private static RowBuilder newKey(int sku) {
    return new RowBuilder(SCHEMA).set("store", 1).set("sku", sku);
  }

  private void evaluate(byte[] write) {
    entry.startSession(
        new WriteRequestBatch(
            0,
            0,
            0,
            1,
            1,
            0,
            0,
            sequence,
            1,
            write,
            0,
            0,
            /* arrivalNanos= */ 0,
            Long.MAX_VALUE,
            Caller.UNRESTRICTED),
        sequence++);
    boolean evaluated = false;
    while (!evaluated) {
      evaluated =
          evaluator.evaluate(
              new Evaluator.Target(overlay, rowSource, entry), write, 0, write.length);
    }
  }

  private void sealEntry() {
    unappliedEntries.addLast(entry.seal(1));
    overlay.relocate(unappliedEntries.getLast());
  }

  private void applyEntry() {
    byte[] payload = unappliedEntries.removeFirst();
    assertThat(Entries.isSuccessor(state.getPosition(), payload)).isTrue();
    assertThat(state.apply(state.getPosition().index() + 1, payload, 0)).isTrue();
    ChangeReader changes = new ChangeReader().wrap(Entries.getChanges(0, payload));
    while (changes.next()) {
      byte[] key =
          Arrays.copyOfRange(
              payload, changes.getKeyOffset(), changes.getKeyOffset() + changes.getKeyLength());
      RowImage old = appliedRows.remove(key);
      assertThat(changes.getPreviousOffset())
          .isEqualTo(old == null ? ChangeReader.NO_OFFSET : old.version);
      if (changes.getType() != ChangeType.DELETE) {
        RowImage row = new RowImage();
        row.set(changes.getOffset(), payload, changes.getValueOffset(), changes.getValueLength());
        appliedRows.put(key, row);
      }
    }
    overlay.removeApplied(state.getPosition().endOffset());
  }

  /** Applies everything, and returns the session as a restart would read it. */
  private Session commitAll() {
    sealEntry();
    while (!unappliedEntries.isEmpty()) {
      applyEntry();
    }
    byte[] stored =
        new StoredState(state, new HotLogIndex(LogPosition.EMPTY_LOG), 0, null).capture().get();
    return StoredState.decode(stored, _ -> null).logState().getSessions().find(1);
  }
}
