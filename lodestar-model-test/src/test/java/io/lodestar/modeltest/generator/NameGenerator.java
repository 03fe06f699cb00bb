package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;

import com.google.common.base.Ascii;
import io.lodestar.modeltest.model.ModelColumn;
import java.util.List;
import java.util.Random;

/** Legal names that collide with keywords, field names, suffixes or the Turkish letter case. */
public final class NameGenerator {
  private static final int MAX_LENGTH = 128;
  private static final List<String> EDGE_CASE_NAMES =
      List.of(
          ("t select order table main default ID Items from group user values result NULL AND IS NOT "
                  + "key row rowid op bucket offset timestamp position version error status before after c0 "
                  + "c1 f0 Total INT date count true NaN e1 a_ a__b old_c1 TITLE index value class file_row_number rows")
              .split(" "));
  private static final List<String> TABLE_SUFFIXES =
      List.of(
          "", "_changelog_since", "_snapshots", "_as_of", "_", "_INDEX", "x".repeat(MAX_LENGTH));

  private NameGenerator() {}

  /** Returns a name that differs from those of the 47 seeds before and after {@code seed}. */
  public static String drawTableName(Random random, long seed) {
    return random.nextBoolean()
        ? EDGE_CASE_NAMES.get(Math.floorMod(seed, EDGE_CASE_NAMES.size()))
        : truncateName("Items" + seed + pickOne(random, TABLE_SUFFIXES));
  }

  static String drawColumnName(Random random, List<ModelColumn> existingColumns) {
    while (true) {
      String name =
          random.nextBoolean()
              ? pickOne(random, EDGE_CASE_NAMES)
              : truncateName(
                  "c"
                      + random.nextInt(1000)
                      + (drawChance(random, 0.05) ? "I".repeat(MAX_LENGTH) : ""));
      if (existingColumns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name))) {
        return name;
      }
    }
  }

  private static String truncateName(String name) {
    return Ascii.truncate(name, MAX_LENGTH, "");
  }
}
