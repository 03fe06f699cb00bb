package io.lodestar.modeltest.read;

import com.google.common.collect.Maps;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.model.TableModel;
import java.time.Instant;
import java.util.Map;
import java.util.Random;

/**
 * The position of a scan: a time, or the offsets of the last changes, or with neither the present.
 *
 * @param endOffsets the exclusive offsets that it is expected to resolve to
 */
record ScanPosition(Instant time, Map<Integer, Long> lastOffsets, Map<Integer, Long> endOffsets) {
  static ScanPosition drawPosition(Random random, TableModel model) {
    Instant time = QueryGenerator.drawTime(random, model);
    Map<Integer, Long> endOffsets =
        Maps.filterValues(QueryGenerator.drawPosition(random, model), offset -> offset > 0);
    return switch (random.nextInt(endOffsets.isEmpty() ? 2 : 3)) {
      case 0 -> new ScanPosition(null, null, model.getEndOffsets());
      case 1 -> new ScanPosition(time, null, model.findOffsetsAfter(time));
      default ->
          new ScanPosition(
              null, Maps.transformValues(endOffsets, offset -> offset - 1), endOffsets);
    };
  }
}
