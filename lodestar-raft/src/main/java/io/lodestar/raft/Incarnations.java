package io.lodestar.raft;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The newest known incarnation of each node's replica, by node id. A replica starts a new one
 * whenever it takes part without proof of its disk, after all other members have stored the number.
 * A disk with a lower number is therefore older than another disk of its node.
 */
public record Incarnations(Map<Integer, Long> numbers) {
  public static final Incarnations NONE = new Incarnations(Map.of());

  public Incarnations {
    numbers = ImmutableSortedMap.copyOf(numbers);
  }

  static Incarnations of(int nodeId, long number) {
    return number == 0 ? NONE : new Incarnations(Map.of(nodeId, number));
  }

  long getNumber(int nodeId) {
    return numbers.getOrDefault(nodeId, 0L);
  }

  Incarnations mergeWith(Incarnations other) {
    Map<Integer, Long> merged = new TreeMap<>(numbers);
    other.numbers.forEach((nodeId, number) -> merged.merge(nodeId, number, Math::max));
    return new Incarnations(merged);
  }

  public void writeTo(ByteWriter out) {
    out.writeVarInt(numbers.size());
    numbers.forEach(
        (nodeId, number) -> {
          out.writeVarInt(nodeId);
          out.writeVarLong(number);
        });
  }

  public static Incarnations readFrom(ByteReader in) {
    Map<Integer, Long> numbers = new TreeMap<>();
    for (int remaining = in.readCount(); remaining > 0; remaining--) {
      numbers.put(in.readVarInt(), in.readVarLong());
    }
    return new Incarnations(numbers);
  }
}
