package io.lodestar.modeltest.harness;

import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.modeltest.model.Alteration;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Submits an alteration through the Java client, the command line or HTTP. */
final class AlterInterface {
  private AlterInterface() {}

  static void submitAlteration(RandomTable table, Random random, Alteration alteration) {
    switch (random.nextInt(3)) {
      case 0 ->
          table
              .cluster()
              .getClient(ClientRole.ADMIN)
              .getAdmin()
              .alterColumns(table.name(), toSchemaChange(alteration));
      case 1 ->
          table.runCommand(
              random,
              Stream.concat(Stream.of("table", "alter", table.name()), toOptions(alteration))
                  .toList());
      default ->
          HttpCaller.requireSuccess(
              table
                  .cluster()
                  .getHttpCaller()
                  .postJson(random, table.name() + "/alter", toRequest(alteration), null));
    }
  }

  private static SchemaChange toSchemaChange(Alteration alteration) {
    return switch (alteration) {
      case Alteration.Drop(String name) -> new SchemaChange.DropColumn(name);
      case Alteration.Renaming(var newNames) -> new SchemaChange.RenameColumns(newNames);
      case Alteration.Widening(var column) ->
          new SchemaChange.WidenColumn(column.name(), DataType.parse(column.formatType()));
    };
  }

  private static Stream<String> toOptions(Alteration alteration) {
    return switch (alteration) {
      case Alteration.Drop(String name) -> Stream.of("--drop-column=" + name);
      case Alteration.Renaming(var newNames) ->
          newNames.entrySet().stream().map(entry -> "--rename-column=" + entry);
      case Alteration.Widening(var column) ->
          Stream.of("--widen-column=" + column.name() + "=" + column.formatType());
    };
  }

  private static Map<String, Object> toRequest(Alteration alteration) {
    return switch (alteration) {
      case Alteration.Drop(String name) -> Map.of("drop_column", name);
      case Alteration.Renaming(var newNames) -> Map.of("rename_columns", newNames);
      case Alteration.Widening(var column) ->
          Map.of("widen_column", Map.of(column.name(), column.formatType()));
    };
  }
}
