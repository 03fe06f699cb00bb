package io.lodestar.modeltest.read;

import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.stream.BatchCursor;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.core.stream.ColumnValues;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.model.CellCodec;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelValues;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The ways to take changes from a Java stream. */
enum StreamReadMode {
  OBJECTS {
    @Override
    void readNext(ChangeStream stream, List<ModelColumn> columns, List<ModelChange> changes) {
      Change change = stream.nextChange(ModelCluster.TIMEOUT);
      if (change != null) {
        changes.add(ClientObjects.toModelChange(change));
      }
    }
  },

  ROWS {
    @Override
    void readNext(ChangeStream stream, List<ModelColumn> columns, List<ModelChange> changes) {
      readRows(stream.poll(ModelCluster.TIMEOUT), stream, changes);
    }
  },

  BATCHES {
    @Override
    void readNext(ChangeStream stream, List<ModelColumn> columns, List<ModelChange> changes) {
      List<ChangeBatch> batches = stream.pollBatches(ModelCluster.TIMEOUT);
      readRows(new BatchCursor(stream.getSchema(), batches), stream, changes);
    }
  },

  COLUMNS {
    @Override
    void readNext(ChangeStream stream, List<ModelColumn> columns, List<ModelChange> changes) {
      ChangeCursor cursor = stream.poll(ModelCluster.TIMEOUT);
      if (cursor instanceof BlockCursor block) {
        readColumns(block, columns, changes);
      } else {
        // A block that the start or the end cuts can be read only by row.
        readRows(cursor, stream, changes);
      }
    }
  };

  /** Appends the result of one read to {@code changes}. {@code columns} is the projection. */
  abstract void readNext(ChangeStream stream, List<ModelColumn> columns, List<ModelChange> changes);

  private static void readRows(
      ChangeCursor cursor, ChangeStream stream, List<ModelChange> changes) {
    while (cursor.next()) {
      changes.add(ClientObjects.toModelChange(Change.copyOf(cursor, stream.getColumns())));
    }
  }

  private static void readColumns(
      BlockCursor block, List<ModelColumn> columns, List<ModelChange> changes) {
    Map<Integer, Map<String, Object>> befores = new HashMap<>();
    Map<Integer, Map<String, Object>> afters = new HashMap<>();
    var values = new ColumnValues();
    for (ModelColumn column : columns) {
      block.readColumn(block.getSchema().getColumnIndex(column.name()), values);
      for (int index = 0; index < values.getValueCount(); index++) {
        int start = values.getOffset(index);
        Object value =
            values.isNull(index)
                ? null
                : CellCodec.decodeContent(
                    column,
                    Arrays.copyOfRange(values.getArray(), start, start + values.getLength(index)));
        // The old values come last, and overwrite the new ones in the before-images.
        befores
            .computeIfAbsent(values.getChangeIndex(index), _ -> new LinkedHashMap<>())
            .put(column.name(), value);
        if (index < values.getChangeCount()) {
          afters.computeIfAbsent(index, _ -> new LinkedHashMap<>()).put(column.name(), value);
        }
      }
    }
    for (int index = 0; block.next(); index++) {
      ChangeType type = block.getTypeAt(index);
      changes.add(
          new ModelChange(
              block.getBucket(),
              block.getOffset(),
              ModelValues.toInstant(block.getTimestampMicros()),
              type.getLabel(),
              type == ChangeType.INSERT ? null : befores.getOrDefault(index, Map.of()),
              type == ChangeType.DELETE ? null : afters.getOrDefault(index, Map.of()),
              block.isExpired()));
    }
  }
}
