package io.lodestar.kafka.table;

import io.lodestar.core.schema.Column;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** One of a table's two topics: {@code NAME} has rows, and {@code NAME.changes} envelopes. */
public record TopicName(String table, boolean hasEnvelopes) {
  public static final String ENVELOPE_SUFFIX = ".changes";

  /** Returns null if no table can have the topic {@code name}. */
  public static @Nullable TopicName parse(String name) {
    boolean hasEnvelopes = name.endsWith(ENVELOPE_SUFFIX);
    String table =
        hasEnvelopes ? name.substring(0, name.length() - ENVELOPE_SUFFIX.length()) : name;
    try {
      Column.checkName("table", table);
    } catch (IllegalArgumentException e) {
      return null;
    }
    return new TopicName(table, hasEnvelopes);
  }

  public static List<TopicName> listTopics(String table) {
    return List.of(new TopicName(table, false), new TopicName(table, true));
  }

  /** Returns the table's UUID, with the lowest bit inverted for the topic of envelopes. */
  public Uuid getTopicId(UUID tableUuid) {
    return new Uuid(
        tableUuid.getMostSignificantBits(),
        tableUuid.getLeastSignificantBits() ^ (hasEnvelopes ? 1 : 0));
  }

  @Override
  public String toString() {
    return hasEnvelopes ? table + ENVELOPE_SUFFIX : table;
  }
}
