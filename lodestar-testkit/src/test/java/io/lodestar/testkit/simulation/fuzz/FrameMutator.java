package io.lodestar.testkit.simulation.fuzz;

import io.lodestar.core.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Damages some frames of each type, with values that often reach a decoder's limits. */
final class FrameMutator {
  private static final long[] LIMITS = {
    0, 1, 127, 128, 1 << 24, Integer.MAX_VALUE, 1L << 32, Long.MAX_VALUE, Long.MIN_VALUE, -1
  };
  private static final Pattern JSON_VALUE =
      Pattern.compile(
          "(?<=[:\\[,])(-?[0-9]+|\"[^\"]*\"|\\[[^\\[\\]]*]|true|false|null)(?=[,}\\]])");
  private static final List<String> JSON_REPLACEMENTS =
      List.of("null", "-1", "0", "2147483647", "9223372036854775807", "\"\"", "[]", "[null]", "{}");

  private final RandomGenerator random;
  private final double probability;
  private final Map<Integer, Integer> frameCounts = new TreeMap<>();
  private final Map<Integer, Integer> mutationCounts = new TreeMap<>();

  FrameMutator(RandomGenerator random, double probability) {
    this.random = random;
    this.probability = probability;
  }

  /** Returns the number of damaged frames by their original type. */
  Map<Integer, Integer> getMutationCounts() {
    return mutationCounts;
  }

  /** The first frames of each type are damaged more often, so that rare types are covered. */
  byte[] mutateFrame(byte[] frame) {
    int type = frame[0] & 0xff;
    if (random.nextDouble() >= probability + 1.0 / (4 + frameCounts.merge(type, 1, Integer::sum))) {
      return frame;
    }
    mutationCounts.merge(type, 1, Integer::sum);
    byte[] mutated = frame.clone();
    do {
      mutated = applyMutation(mutated);
    } while (random.nextInt(3) == 0);
    return mutated;
  }

  private byte[] applyMutation(byte[] frame) {
    // Headers are at the start, and decide how the rest is read.
    int position = random.nextInt(random.nextBoolean() ? frame.length : Math.min(frame.length, 48));
    switch (random.nextInt(8)) {
      case 0 -> frame[position] ^= (byte) (1 << random.nextInt(8));
      case 1 -> frame[position] = (byte) random.nextInt();
      case 2 -> frame[position] += (byte) (random.nextBoolean() ? 1 : -1);
      case 3 -> {
        return Arrays.copyOf(frame, random.nextInt(1, frame.length + 16));
      }
      case 4, 5 -> {
        var output = new ByteWriter();
        output.writeBytes(frame, 0, position);
        output.writeVarLong(LIMITS[random.nextInt(LIMITS.length)]);
        output.writeBytes(frame, position + 1, frame.length - position - 1);
        return output.toByteArray();
      }
      default -> {
        return replaceJsonValue(frame);
      }
    }
    return frame;
  }

  private byte[] replaceJsonValue(byte[] frame) {
    String text = new String(frame, StandardCharsets.ISO_8859_1);
    List<MatchResult> values = JSON_VALUE.matcher(text).results().toList();
    if (values.isEmpty()) {
      frame[random.nextInt(frame.length)] = -1;
      return frame;
    }
    MatchResult value = values.get(random.nextInt(values.size()));
    String replacement = JSON_REPLACEMENTS.get(random.nextInt(JSON_REPLACEMENTS.size()));
    return (text.substring(0, value.start()) + replacement + text.substring(value.end()))
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
