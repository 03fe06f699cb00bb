package io.lodestar.client.history;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.internal.history.ClusterScanSource;
import io.lodestar.client.internal.history.HistoryErrors;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.DroppedColumnException;
import io.lodestar.parquet.RowSelection;
import io.lodestar.parquet.ScanMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A blocking cursor over the rows of one {@link ScanSplit}, for one thread. Versions ascend within
 * a bucket. It fails with {@link LodestarException}.
 */
public final class ScanReader implements AutoCloseable {
  private final TableContext table;
  private final ScanSplit split;
  private final int[] columns;
  private final RowReader row;
  private final AsOfReader rows;
  private boolean closed;

  /** Opens a split that was planned for {@code table}, by this or another client. */
  public ScanReader(Table table, ScanSplit split) {
    this(table, split, ScanMemory.DEFAULT);
  }

  public ScanReader(Table table, ScanSplit split, ScanMemory memory) {
    this.table = getContext(table);
    this.split = split;
    if (!table.getInfo().uuid().equals(split.tableUuid())) {
      throw new LodestarException(
          ErrorCode.NOT_FOUND,
          "the split belongs to table "
              + split.tableUuid()
              + ", but '"
              + table.getInfo().name()
              + "' is "
              + table.getInfo().uuid());
    }
    columns = split.columns().stream().mapToInt(Integer::intValue).toArray();
    int lastColumn =
        IntStream.concat(
                Arrays.stream(columns), split.filter().stream().mapToInt(ColumnPredicate::column))
            .max()
            .orElse(0);
    Schema newest =
        Math.max(lastColumn + 1, split.schemaVersion()) <= table.getSchema().getVersion()
            ? table.getSchema()
            : table.refreshInfo().schema();
    Schema schema =
        newest.getPrefix(
            split.schemaVersion() > 0
                ? Math.min(split.schemaVersion(), newest.getVersion())
                : newest.getUnalteredVersion());
    BitSet selected = new BitSet();
    split.columns().forEach(selected::set);
    row = new RowReader(schema);
    rows =
        new AsOfReader(
            this.table.getClient().getFileOpener(),
            new RowSelection(schema, selected, split.filter()),
            split.ranges(),
            new ClusterScanSource(this.table, schema, split.getEndOffsets(), memory),
            memory);
  }

  /** Advances to the next row, or returns false after the last. */
  public boolean next() {
    checkState(!closed, "the reader is closed");
    try {
      return rows.next();
    } catch (IOException e) {
      close();
      throw HistoryErrors.convertFailure(table.getInfo(), e);
    } catch (ArithmeticException | DroppedColumnException e) {
      close();
      throw new LodestarException(ErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()), e);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public int getBucket() {
    return rows.getBucket();
  }

  /** Returns the offset of the change that wrote the current row. */
  public long getVersion() {
    return rows.getVersion();
  }

  /** Returns the timestamp of that change. */
  public long getTimestampMicros() {
    return rows.getTimestampMicros();
  }

  /**
   * Returns a view that is valid until {@link #next}. It has the table's column indexes; read only
   * the selected ones.
   */
  public RowReader getRowReader() {
    rows.readRow(row);
    return row;
  }

  /** Returns a copy of the current row's selected columns. */
  public Row getRow() {
    return Row.copyOf(getRowReader(), columns);
  }

  /** Returns a split of exactly the rows after the current one, for a checkpoint. */
  public ScanSplit getRemainingSplit() {
    return new ScanSplit(
        split.tableUuid(),
        split.columns(),
        split.filter(),
        rows.getRemainingRanges(),
        split.epochs(),
        split.terms(),
        split.schemaVersion());
  }

  @Override
  public void close() {
    closed = true;
    HistoryErrors.closeQuietly(rows);
  }
}
