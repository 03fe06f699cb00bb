package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The step from one version of a schema to the next. Its {@code toString} is the stored form, in
 * which a keyword starts with an underscore because no column name does.
 */
public sealed interface SchemaChange {
  /** Adds a column, which is null in all existing rows. */
  record AddColumn(Column column) implements SchemaChange {
    @Override
    public String toString() {
      return column.toString();
    }
  }

  /** Removes a column that is not in the key. Its name can be used again. */
  record DropColumn(String name) implements SchemaChange {
    public DropColumn {
      Column.checkName("column", name);
    }

    @Override
    public String toString() {
      return "_drop " + name;
    }
  }

  /** Renames all columns at once, so that two can swap their names. */
  record RenameColumns(Map<String, String> newNamesByName) implements SchemaChange {
    public RenameColumns {
      checkArgument(!newNamesByName.isEmpty(), "no column is renamed");
      newNamesByName.keySet().forEach(name -> Column.checkName("column", name));
      newNamesByName.values().forEach(name -> Column.checkName("column", name));
      newNamesByName = Collections.unmodifiableMap(new TreeMap<>(newNamesByName));
    }

    @Override
    public String toString() {
      return "_rename " + Joiner.on(' ').withKeyValueSeparator('=').join(newNamesByName);
    }
  }

  /** Gives a column that is not in the key a type for which {@link DataType#widensTo} holds. */
  record WidenColumn(String name, DataType type) implements SchemaChange {
    public WidenColumn {
      Column.checkName("column", name);
    }

    @Override
    public String toString() {
      return "_widen " + name + " " + type;
    }
  }

  /**
   * Marks a renaming of the table, and changes no column. It brings the renaming into every
   * bucket's log, so that leaders refuse the requests of a client that has resolved the earlier
   * name.
   */
  record TableRenamed() implements SchemaChange {
    @Override
    public String toString() {
      return "_table_renamed";
    }
  }

  /**
   * Sets the time after its last write at which a row expires, or removes that with 0. It follows
   * from the table option {@code ttl}.
   */
  record SetTtl(long millis) implements SchemaChange {
    public SetTtl {
      checkArgument(millis >= 0, "millis=%s is negative", millis);
    }

    @Override
    public String toString() {
      return "_ttl " + millis;
    }
  }

  @JsonValue
  @Override
  String toString();

  /** Parses the stored form, or throws {@link IllegalArgumentException}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static SchemaChange parse(String text) {
    List<String> words = Splitter.on(' ').limit(2).splitToList(text.trim());
    String arguments = words.get(words.size() - 1);
    return switch (words.get(0)) {
      case "_drop" -> new DropColumn(arguments);
      case "_rename" ->
          new RenameColumns(Splitter.on(' ').withKeyValueSeparator('=').split(arguments));
      case "_table_renamed" -> new TableRenamed();
      case "_ttl" -> new SetTtl(Long.parseLong(arguments));
      case "_widen" -> {
        Column column = Column.parse(arguments);
        yield new WidenColumn(column.name(), column.type());
      }
      default -> new AddColumn(Column.parse(text));
    };
  }

  static List<SchemaChange> parseList(String text) {
    return Column.splitList(text).map(SchemaChange::parse).toList();
  }

  /** The inverse of {@link #parseList}. For added columns it equals {@link Column#formatList}. */
  static String formatList(List<SchemaChange> changes) {
    return Joiner.on(", ").join(changes);
  }
}
