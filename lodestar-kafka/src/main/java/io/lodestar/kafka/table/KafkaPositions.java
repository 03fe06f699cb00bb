package io.lodestar.kafka.table;

import com.google.common.collect.Maps;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.TableInfo;
import java.util.Map;

/** Converts between Kafka's offsets and positions. */
final class KafkaPositions {
  private KafkaPositions() {}

  static TablePosition toPosition(TableInfo table, Map<Integer, EpochOffset> offsets) {
    return TablePosition.of(
        table.uuid(),
        Maps.transformValues(offsets, EpochOffset::offset),
        Maps.transformValues(offsets, EpochOffset::epoch));
  }

  static Map<Integer, EpochOffset> toOffsets(TablePosition position) {
    Map<Integer, Integer> epochs = position.getEpochs();
    return Maps.toMap(
        position.getOffsets().keySet(),
        bucket ->
            new EpochOffset(
                position.getOffset(bucket),
                epochs.getOrDefault(bucket, EpochOffset.UNKNOWN_EPOCH)));
  }
}
