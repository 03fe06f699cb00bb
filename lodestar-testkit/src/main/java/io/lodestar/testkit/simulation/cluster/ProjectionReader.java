package io.lodestar.testkit.simulation.cluster;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BatchCursor;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.Item;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads recorded changes again, as batches of random columns, and compares them. */
final class ProjectionReader {
  private final Simulation simulation;
  private final RecordingClient client;
  private final ArrayDeque<ItemChange> expectedChanges;
  private final Set<ErrorCode> expectedErrors;
  private final List<String> columns;

  /** {@code changes} are consecutive, of one bucket, and at least one. */
  ProjectionReader(
      Simulation simulation,
      RecordingClient client,
      List<ItemChange> changes,
      Set<ErrorCode> expectedErrors) {
    this.simulation = simulation;
    this.client = client;
    this.expectedErrors = expectedErrors;
    expectedChanges = new ArrayDeque<>(changes);
    columns =
        client.getTable().getSchema().getColumns().stream()
            .map(Column::name)
            .filter(_ -> simulation.getRandom().nextBoolean())
            .toList();
  }

  void start() {
    ItemChange first = expectedChanges.getFirst();
    client
        .getTable()
        .openStreamAsync(
            StreamOptions.DEFAULT
                .withColumns(columns)
                .withPreferHistory(simulation.getRandom().nextBoolean())
                .withStart(
                    new StreamStart.AtOffsets(
                        TablePosition.ofBareOffsets(Map.of(first.bucket(), first.offset()))
                            .bindToTable(client.getTable().getInfo())))
                .withEnd(
                    new StreamEnd.AtOffsets(
                        Map.of(first.bucket(), expectedChanges.getLast().offset() + 1))))
        .whenComplete(
            (stream, failure) -> {
              if (failure != null) {
                RecordingClient.checkFailure(simulation, failure, expectedErrors);
                return;
              }
              // In a task of its own, so that no future catches a violation.
              Runnable listener =
                  () -> client.getClient().getLoop().execute(() -> readBatches(stream));
              stream.setReadinessListener(listener);
              listener.run();
            });
  }

  private void readBatches(ChangeStream stream) {
    try {
      while (!expectedChanges.isEmpty()) {
        List<ChangeBatch> batches = stream.pollBatches(Duration.ZERO);
        if (batches.isEmpty() && stream.isFinished()) {
          throw new PromiseViolation("P3: a stream ended before %s", expectedChanges.getFirst());
        } else if (batches.isEmpty()) {
          return;
        }
        for (var cursor = new BatchCursor(stream.getSchema(), batches); cursor.next(); ) {
          checkChange(cursor, expectedChanges.removeFirst());
        }
      }
    } catch (LodestarException e) {
      RecordingClient.checkFailure(simulation, e, expectedErrors);
      expectedChanges.clear();
    }
    stream.close();
  }

  private void checkChange(ChangeCursor cursor, ItemChange expected) {
    RowReader before = cursor.getType() == ChangeType.INSERT ? null : cursor.getBefore();
    RowReader after = cursor.getType() == ChangeType.DELETE ? null : cursor.getAfter();
    if (cursor.getOffset() != expected.offset()
        || !matchesImage(before, expected, expected.before())
        || !matchesImage(after, expected, expected.after())) {
      throw new PromiseViolation(
          "P3: the columns %s of %s were read at offset %d as %s and %s",
          columns,
          expected,
          cursor.getOffset(),
          before == null ? "no row" : Row.copyOf(before),
          after == null ? "no row" : Row.copyOf(after));
    }
  }

  private boolean matchesImage(
      @Nullable RowReader actual, ItemChange change, @Nullable Item image) {
    if (actual == null || image == null) {
      return actual == null && image == null;
    }
    Schema schema = actual.getSchema();
    Map<String, @Nullable Object> values = ItemTable.toRow(schema, change.key(), image).toMap();
    values.keySet().retainAll(columns);
    for (int index = 0; index < schema.getColumnCount(); index++) {
      Column column = schema.getColumn(index);
      Object value = values.get(column.name());
      if (!Objects.deepEquals(
          actual.getObject(index), value == null ? null : Values.convert(column, value))) {
        return false;
      }
    }
    return true;
  }
}
