package io.lodestar.history.metadata;

import io.lodestar.core.metadata.TableInfo;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the first heads of a restore, which have only a part of the source's history, from those of
 * a whole table. A backup or the loss of a cluster can leave one as a directory's newest.
 */
public final class PartialHeads {
  /** In the definition of each head that precedes the creation of its restored table. */
  public static final String LINKED_OPTION = "restore-linked";

  private PartialHeads() {}

  /** Returns the definition for a head that has all of its source's history if {@code linked}. */
  public static TableInfo markDefinition(TableInfo table, boolean linked) {
    Map<String, String> options = new TreeMap<>(table.options());
    options.put(LINKED_OPTION, Boolean.toString(linked));
    return table.withOptions(options);
  }

  /** {@code registeredName} is the name under which {@code head} was found, if any. */
  public static boolean isPartial(Head head, @Nullable String registeredName) {
    Map<String, String> options = head.table().options();
    String linked = options.get(LINKED_OPTION);
    if (linked != null) {
      return !Boolean.parseBoolean(linked);
    }
    // Before release 0.3.0, such a head has just its source's name and options. The comparison
    // also hides a renamed table from a search for its earlier name.
    return (registeredName != null && !registeredName.equals(head.table().name()))
        || (head.countBorrowedBytes() > 0 && !options.containsKey(TableInfo.RESTORED_OPTION));
  }
}
