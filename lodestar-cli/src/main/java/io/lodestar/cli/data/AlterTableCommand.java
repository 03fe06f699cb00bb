package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table alter}. */
@Command(name = "alter", description = "Drops, renames or widens columns. It rewrites no data.")
final class AlterTableCommand extends NamedTableSubcommand {
  @Option(names = "--drop-column", paramLabel = "COLUMN", description = "A column outside the key.")
  @Nullable String droppedColumn;

  @Option(
      names = "--rename-column",
      paramLabel = "COLUMN=NAME",
      description = "Repeat it to rename several columns at once, or to swap their names.")
  Map<String, String> newNames = new TreeMap<>();

  @Option(
      names = "--widen-column",
      paramLabel = "COLUMN=TYPE",
      description = "INT to BIGINT, FLOAT to DOUBLE, or DECIMAL to a greater precision.")
  Map<String, String> newTypes = new TreeMap<>();

  @Override
  List<TableInfo> execute(Lodestar client) {
    List<SchemaChange> changes = new ArrayList<>();
    if (droppedColumn != null) {
      changes.add(new SchemaChange.DropColumn(droppedColumn));
    }
    if (!newNames.isEmpty()) {
      changes.add(new SchemaChange.RenameColumns(newNames));
    }
    newTypes.forEach(
        (column, type) -> changes.add(new SchemaChange.WidenColumn(column, DataType.parse(type))));
    checkArgument(
        changes.size() == 1,
        "expected one --drop-column, one --widen-column, or only --rename-column options");
    return List.of(client.getAdmin().alterColumns(name, changes.getFirst()));
  }
}
