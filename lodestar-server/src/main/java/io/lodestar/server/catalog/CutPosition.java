package io.lodestar.server.catalog;

import com.google.common.primitives.Longs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.cut.CutLag;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.iceberg.RowsView;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.plan.RangeIndex;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A table's end offsets in a published cut, with a commit that has them. Its methods block. */
record CutPosition(long cutId, RangeIndex index, long[] endOffsets) {
  /** The property of a view that has the id of its cut. */
  static final String ID_PROPERTY = "lodestar.cut";

  /**
   * Finds the cut {@code cutId}, or the newest if that is null. {@code index} must have been opened
   * before this call, so that retention has not passed the newest cut in it.
   */
  static CutPosition resolve(
      HistoryReader reader, UUID clusterId, RangeIndex index, @Nullable Long cutId) {
    var log = new CutLog(reader.getStore(), clusterId);
    PublishedCut cut =
        cutId == null
            ? log.readLatestCut()
            : log.findCut(cutId)
                .orElseThrow(() -> CatalogException.newBadRequest("no cut has the id " + cutId));
    TableInfo table = index.getHead().table();
    PublishedCut.TableCut entry = cut.findTable(table);
    RangeIndex containing =
        entry != null && entry.sequence() > index.getHead().sequence()
            ? reader.findIndex(table, entry.sequence())
            : index;
    long[] endOffsets = containing == null ? null : cut.findEndOffsets(containing.getHead());
    if (containing == null || endOffsets == null) {
      throw CatalogException.newUnavailable(
          "cut %d has no position of table '%s'".formatted(cut.id(), table.name()));
    }
    return new CutPosition(cut.id(), containing, endOffsets);
  }

  /** Refuses a cut that lacks a tiered change from before {@code cutoffMicros}. */
  void checkLag(long cutoffMicros) {
    if (CutLag.omitsChangeBefore(index, endOffsets, cutoffMicros)) {
      String name = index.getHead().table().name();
      throw CatalogException.newUnavailable(
          ("'%1$s' is stale: its newest cut lacks changes from before %2$s, and 'lodestar cluster status' shows why;"
                  + " '%1$s@%3$s%4$d' has that cut, and '%1$s@%5$s' also has parts of later transactions")
              .formatted(
                  name,
                  Timestamps.toInstant(cutoffMicros),
                  ViewName.CUT_PREFIX,
                  cutId,
                  ViewName.TIERED));
    }
  }

  RowsView createView() {
    Frontier tiered = index.getHead().tiered();
    if (Arrays.equals(endOffsets, tiered.offsets())) {
      return RowsView.ofTieredRows(index);
    }
    if (!new Frontier(endOffsets, tiered.timestamps())
        .contains(index.getHead().earliestOffsets())) {
      throw CatalogException.newBadRequest(
          "retention has removed cut %d of table '%s'"
              .formatted(cutId, index.getHead().table().name()));
    }
    return RowsView.ofOlderRows(index, endOffsets, Longs.max(tiered.timestamps()));
  }
}
