package io.lodestar.server.catalog;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of {@code TABLE[@tiered|@cut=ID|@SNAPSHOT_ID|@TIME|@START..END][@bucket=B,...]}.
 *
 * @param position the text after the first {@code @}, unless that selects buckets
 */
record ViewName(String table, @Nullable String position, @Nullable String buckets) {
  static final String TIERED = "tiered";
  static final String SNAPSHOT_ID_SYNTAX = "[1-8]\\d{18}";

  static final String CUT_PREFIX = "cut=";
  private static final Pattern SYNTAX =
      Pattern.compile("(\\w+)(?:@(?!bucket=)([^@]+))?(?:@bucket=([^@]*))?");

  /** Returns null if no view can have that name. */
  static @Nullable ViewName parse(String name) {
    Matcher parts = SYNTAX.matcher(name);
    return parts.matches() ? new ViewName(parts.group(1), parts.group(2), parts.group(3)) : null;
  }

  /** Returns the id of the changelog's snapshot whose commit the name selects, if any. */
  @Nullable Long findSnapshotId() {
    return position != null && position.matches(SNAPSHOT_ID_SYNTAX) ? Long.valueOf(position) : null;
  }

  /** Returns the id of the published cut that the name selects, if any. */
  @Nullable Long findCutId() {
    if (position == null || !position.startsWith(CUT_PREFIX)) {
      return null;
    }
    Long id = Longs.tryParse(position.substring(CUT_PREFIX.length()));
    if (id == null || id < 0) {
      throw CatalogException.newBadRequest(
          "invalid position '%s'; expected the property %s of a view after '%s'"
              .formatted(position, CutPosition.ID_PROPERTY, CUT_PREFIX));
    }
    return id;
  }

  /** Returns no time for the rows of a commit, one for older rows, and two for versions. */
  List<String> listTimes() {
    return position == null
            || position.equals(TIERED)
            || findSnapshotId() != null
            || findCutId() != null
        ? List.of()
        : Splitter.on("..").limit(2).splitToList(position);
  }

  /** Returns the selected buckets in ascending order. */
  int[] listBuckets(int bucketCount) {
    if (buckets == null) {
      return IntStream.range(0, bucketCount).toArray();
    }
    return Splitter.on(',')
        .splitToStream(buckets)
        .mapToInt(text -> parseBucket(text, bucketCount))
        .distinct()
        .sorted()
        .toArray();
  }

  private static int parseBucket(String text, int bucketCount) {
    int bucket = Objects.requireNonNullElse(Ints.tryParse(text), -1);
    if (bucket < 0 || bucket >= bucketCount) {
      throw CatalogException.newBadRequest(
          "invalid bucket '%s'; expected 0 to %d".formatted(text, bucketCount - 1));
    }
    return bucket;
  }
}
