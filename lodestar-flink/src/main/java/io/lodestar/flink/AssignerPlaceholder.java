package io.lodestar.flink;

import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.table.data.RowData;

/**
 * Stands where the plans of earlier releases had Flink's watermark assigner. Generated operator ids
 * depend on the positions in the graph, so without it their savepoints would not resume.
 */
public final class AssignerPlaceholder extends StreamMap<RowData, RowData> {
  private static final long serialVersionUID = 1L;

  public AssignerPlaceholder() {
    super(row -> row);
  }
}
