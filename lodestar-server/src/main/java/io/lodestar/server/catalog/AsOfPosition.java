package io.lodestar.server.catalog;

import com.google.common.primitives.Longs;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.iceberg.RowsView;
import io.lodestar.history.plan.RangeIndex;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The end offsets, by bucket, of the changes up to and including {@code timestampMicros}. */
record AsOfPosition(long timestampMicros, long[] endOffsets) {
  /**
   * Asks the buckets' leaders, as a scan does. History alone cannot tell an idle bucket from one
   * whose changes are not tiered yet. Blocks.
   */
  static AsOfPosition resolve(Lodestar client, TableInfo table, String time) {
    try {
      Instant instant = Timestamps.parseArgument(time);
      Table opened = client.reopenTable(table.name(), table.uuid());
      if (!opened.getInfo().uuid().equals(table.uuid())) {
        throw CatalogException.newUnavailable("table " + table.uuid() + " was dropped");
      }
      Map<Integer, Long> offsets =
          opened.newScan().asOfTime(instant).plan().getEndOffsets().getOffsets();
      return new AsOfPosition(Timestamps.toMicros(instant), Longs.toArray(offsets.values()));
    } catch (IllegalArgumentException e) {
      throw CatalogException.newBadRequest(e.getMessage());
    } catch (LodestarException e) {
      throw e.getCode() == ErrorCode.INVALID_ARGUMENT
              || e.getCode() == ErrorCode.FAILED_PRECONDITION
          ? CatalogException.newBadRequest(e.getMessage())
          : CatalogException.newUnavailable(e.getMessage());
    }
  }

  /** Returns the view of the rows at one position, or of the versions between two. */
  static RowsView createView(RangeIndex index, List<AsOfPosition> positions) {
    AsOfPosition start = positions.getFirst();
    AsOfPosition end = positions.getLast();
    if (index.getHead().needsIcebergUpgrade()) {
      throw CatalogException.newUnavailable("the table's Iceberg metadata is not upgraded yet");
    }
    try {
      return positions.size() == 1
          ? RowsView.ofOlderRows(index, end.endOffsets, end.timestampMicros)
          : RowsView.ofVersions(
              index, start.endOffsets, start.timestampMicros, end.endOffsets, end.timestampMicros);
    } catch (IllegalArgumentException e) {
      throw CatalogException.newBadRequest(e.getMessage());
    } catch (RuntimeException e) {
      throw CatalogException.newUnavailable("cannot read the blob store: " + e.getMessage());
    }
  }
}
