package io.lodestar.cli.sql;

import io.lodestar.parquet.FileField;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A set of rows that SQL can read in parallel. */
interface Relation {
  /** The rows of one partition. One thread reads it at a time. */
  interface Cursor extends AutoCloseable {
    boolean next();

    /** Returns a value of the current row. {@code field} is one of those that were requested. */
    @Nullable Object getValue(int field);

    @Override
    void close();
  }

  List<FileField> getFields();

  /** Divides the rows into about {@code count} partitions, which read only {@code fields}. */
  List<Supplier<Cursor>> planPartitions(int[] fields, int count);
}
