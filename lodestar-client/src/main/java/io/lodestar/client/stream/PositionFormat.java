package io.lodestar.client.stream;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.Base64;
import java.util.Collections;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of a {@link TablePosition}, which docs/reference/formats/stream.md specifies. The
 * table and the epochs are elements of their own, so replacing a {@code BUCKET:OFFSET} element
 * keeps them.
 */
final class PositionFormat {
  private static final Pattern ELEMENT =
      Pattern.compile(
          "(?<bucket>\\d{1,9}):(?<offset>-1|\\d{1,18})"
              + "|table:(?<table>\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12})"
              + "|epoch(\\.(?<epochBucket>\\d{1,9}))?:(?<epoch>\\d{1,9})"
              + "|terms:(?<terms>[\\w-]+)"
              + "|generation:(?<generation>\\d{1,18})");

  private PositionFormat() {}

  static String format(TablePosition position) {
    var text = new StringJoiner(",");
    position.getOffsets().forEach((bucket, offset) -> text.add(bucket + ":" + offset));
    if (position.getTableUuid() != null) {
      text.add("table:" + position.getTableUuid());
    }
    Map<Integer, Integer> epochs = new TreeMap<>(position.getEpochs());
    if (!epochs.isEmpty() && epochs.size() == position.getOffsets().size()) {
      Integer defaultEpoch = Collections.min(epochs.values());
      text.add("epoch:" + defaultEpoch);
      epochs.values().removeIf(defaultEpoch::equals);
    }
    epochs.forEach((bucket, epoch) -> text.add("epoch." + bucket + ":" + epoch));
    if (!position.getTerms().isEmpty()) {
      text.add("terms:" + encodeTerms(position));
    }
    if (position.getGeneration() != 0) {
      text.add("generation:" + position.getGeneration());
    }
    return text.toString();
  }

  static TablePosition parse(String text) {
    Map<Integer, Long> offsets = new TreeMap<>();
    Map<Integer, Integer> epochs = new TreeMap<>();
    UUID tableUuid = null;
    Integer defaultEpoch = null;
    Long generation = null;
    String terms = null;
    for (String element : Splitter.on(',').trimResults().split(text)) {
      Matcher matcher = ELEMENT.matcher(element);
      checkArgument(
          matcher.matches(), "invalid position '%s'; expected BUCKET:OFFSET,...", element);
      if (matcher.group("bucket") != null) {
        int bucket = Integer.parseInt(matcher.group("bucket"));
        Long previous = offsets.put(bucket, Long.valueOf(matcher.group("offset")));
        checkArgument(previous == null, "bucket %s is named twice", bucket);
      } else if (matcher.group("table") != null) {
        checkArgument(tableUuid == null, "the position names two tables");
        tableUuid = UUID.fromString(matcher.group("table"));
      } else if (matcher.group("terms") != null) {
        checkArgument(terms == null, "the position has two lists of terms");
        terms = matcher.group("terms");
      } else if (matcher.group("generation") != null) {
        checkArgument(generation == null, "the position has two generations");
        generation = Long.valueOf(matcher.group("generation"));
      } else if (matcher.group("epochBucket") != null) {
        int bucket = Integer.parseInt(matcher.group("epochBucket"));
        Integer previous = epochs.put(bucket, Integer.valueOf(matcher.group("epoch")));
        checkArgument(previous == null, "bucket %s has two epochs", bucket);
      } else {
        checkArgument(defaultEpoch == null, "the position has two default epochs");
        defaultEpoch = Integer.valueOf(matcher.group("epoch"));
      }
    }
    if (defaultEpoch != null) {
      for (int bucket : offsets.keySet()) {
        epochs.putIfAbsent(bucket, defaultEpoch);
      }
    }
    return TablePosition.of(tableUuid, offsets, epochs)
        .withTerms(terms == null ? Map.of() : decodeTerms(terms, offsets))
        .withGeneration(generation == null ? 0 : generation);
  }

  private static String encodeTerms(TablePosition position) {
    var output = new ByteWriter();
    position
        .getTerms()
        .forEach(
            (bucket, term) -> {
              output.writeVarInt(bucket);
              output.writeVarLong(position.getOffset(bucket));
              output.writeInt(term);
            });
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /** Omits the term of a bucket whose offset was edited, since another may have written that. */
  private static Map<Integer, Integer> decodeTerms(String text, Map<Integer, Long> offsets) {
    Map<Integer, Integer> terms = new TreeMap<>();
    try {
      var input = new ByteReader(Base64.getUrlDecoder().decode(text));
      while (input.hasRemaining()) {
        int bucket = input.readVarInt();
        boolean isUnedited = Long.valueOf(input.readVarLong()).equals(offsets.get(bucket));
        int term = input.readInt();
        if (isUnedited) {
          terms.put(bucket, term);
        }
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException("the position's terms are truncated or damaged", e);
    }
    return terms;
  }
}
