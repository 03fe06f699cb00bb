package io.lodestar.cli.sql;

import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.FileField;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBTableFunctionState;
import org.duckdb.DuckDBValue;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * The DuckDB table function {@code f(table VARCHAR, time BIGINT, endTime BIGINT)}, which reads the
 * projected columns of a {@link Relation} on DuckDB's threads. The driver cannot pass UUIDs, bytes
 * and nested values, so they are text until {@link #getSelectList} casts them.
 */
final class RelationFunction
    implements DuckDBTableFunction<Relation, RelationFunction.Execution, RelationFunction.Worker> {
  /** Returns the relation for the function's arguments. */
  interface Factory {
    Relation createRelation(String table, @Nullable Instant time, @Nullable Instant endTime);
  }

  record Execution(int[] fields, Queue<Supplier<Relation.Cursor>> partitions) {}

  /** The partition that one of DuckDB's threads is reading. */
  static final class Worker implements DuckDBTableFunctionState {
    private Relation.@Nullable Cursor cursor;

    private Relation.@Nullable Cursor advanceRow(Execution execution) {
      while (cursor == null || !cursor.next()) {
        close();
        Supplier<Relation.Cursor> partition = execution.partitions().poll();
        if (partition == null) {
          return null;
        }
        cursor = partition.get();
      }
      return cursor;
    }

    @Override
    public void close() {
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }
  }

  private final Factory relations;
  private final Consumer<RuntimeException> failureListener;
  private final InfiniteTimes infiniteTimes;

  /** DuckDB reduces an exception to text, so {@code failureListener} receives the original. */
  RelationFunction(
      Factory relations, InfiniteTimes infiniteTimes, Consumer<RuntimeException> failureListener) {
    this.relations = relations;
    this.infiniteTimes = infiniteTimes;
    this.failureListener = failureListener;
  }

  /** Returns the SQL expressions that give {@code fields} their proper types. */
  static String getSelectList(List<FileField> fields) {
    return fields.stream()
        .map(
            field ->
                (switch (field.type().kind()) {
                      case UUID -> "\"%1$s\"::UUID AS \"%1$s\"";
                      case BYTES -> "from_base64(\"%1$s\") AS \"%1$s\"";
                      case ARRAY, MAP, ROW ->
                          NestedTransfer.formatExpression(field.name(), field.type())
                              + " AS \"%s\"";
                      default -> "\"%s\"";
                    })
                    .formatted(field.name()))
        .collect(Collectors.joining(", "));
  }

  @Override
  public Relation bind(DuckDBTableFunctionBindInfo info) throws SQLException {
    Relation relation =
        reportFailure(
            () ->
                relations.createRelation(
                    info.getParameter(0).getString(),
                    convertTime(info.getParameter(1)),
                    convertTime(info.getParameter(2))));
    for (FileField field : relation.getFields()) {
      try (DuckDBLogicalType type = convertType(field.type())) {
        info.addResultColumn(field.name(), type);
      }
    }
    return relation;
  }

  @Override
  public Execution init(DuckDBTableFunctionInitInfo info) {
    Relation relation = info.getBindData();
    int[] fields = new int[(int) info.getColumnCount()];
    Arrays.setAll(fields, index -> Math.toIntExact(info.getColumnIndex(index)));
    List<Supplier<Relation.Cursor>> partitions =
        reportFailure(
            () -> relation.planPartitions(fields, Runtime.getRuntime().availableProcessors()));
    info.setMaxThreads(Math.max(1, partitions.size()));
    return new Execution(fields, new ConcurrentLinkedQueue<>(partitions));
  }

  @Override
  public Worker localInit(DuckDBTableFunctionInitInfo info) {
    return new Worker();
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
    return reportFailure(() -> fillChunk(info.getInitData(), info.getLocalInitData(), output));
  }

  private static @Nullable Instant convertTime(DuckDBValue micros) {
    return micros.isNull() ? null : Timestamps.toInstant(micros.getLong());
  }

  private long fillChunk(Execution execution, Worker worker, DuckDBDataChunkWriter output) {
    int[] fields = execution.fields();
    DuckDBWritableVector[] vectors = new DuckDBWritableVector[fields.length];
    Arrays.setAll(vectors, output::vector);
    long capacity = output.capacity();
    for (long row = 0; row < capacity; row++) {
      Relation.Cursor cursor = worker.advanceRow(execution);
      if (cursor == null) {
        return row;
      }
      for (int index = 0; index < fields.length; index++) {
        Object value = cursor.getValue(fields[index]);
        if (value instanceof NestedValue nested) {
          value = NestedTransfer.formatValue(nested, infiniteTimes);
        }
        infiniteTimes.observeValue(value);
        setValue(vectors[index], row, value);
      }
    }
    return capacity;
  }

  private static void setValue(DuckDBWritableVector vector, long row, @Nullable Object value) {
    switch (value) {
      case null -> vector.setNull(row);
      case Long number -> vector.setLong(row, number);
      case Integer number -> vector.setInt(row, number);
      case Boolean flag -> vector.setBoolean(row, flag);
      case Float number -> vector.setFloat(row, number);
      case Double number -> vector.setDouble(row, number);
      case BigDecimal number -> vector.setBigDecimal(row, number);
      case LocalDate date -> vector.setDate(row, date);
      case Instant time -> vector.setOffsetDateTime(row, time.atOffset(ZoneOffset.UTC));
      default -> vector.setString(row, Values.format(value));
    }
  }

  private static DuckDBLogicalType convertType(DataType type) throws SQLException {
    return switch (type.kind()) {
      case BOOLEAN -> DuckDBLogicalType.of(DuckDBColumnType.BOOLEAN);
      case INT -> DuckDBLogicalType.of(DuckDBColumnType.INTEGER);
      case BIGINT -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
      case FLOAT -> DuckDBLogicalType.of(DuckDBColumnType.FLOAT);
      case DOUBLE -> DuckDBLogicalType.of(DuckDBColumnType.DOUBLE);
      case DECIMAL -> DuckDBLogicalType.decimal(type.precision(), type.scale());
      case DATE -> DuckDBLogicalType.of(DuckDBColumnType.DATE);
      case TIMESTAMP -> DuckDBLogicalType.of(DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE);
      case STRING, JSON, BYTES, UUID, ARRAY, MAP, ROW ->
          DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
    };
  }

  private <T> T reportFailure(Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      failureListener.accept(e);
      throw e;
    }
  }
}
