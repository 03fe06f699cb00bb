package io.lodestar.modeltest.harness;

import io.lodestar.client.Admin;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.modeltest.model.Alteration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Submits an alteration through the Java client, the command line or HTTP. */
final class AlterInterface {
  private AlterInterface() {}

  static void submitAlteration(RandomTable table, Random random, Alteration alteration) {
    submitChange(
        table,
        random,
        admin -> admin.alterColumns(table.name(), toSchemaChange(alteration)),
        Stream.concat(Stream.of("table", "alter", table.name()), toOptions(alteration)).toList(),
        toRequest(alteration));
  }

  static void submitReplicaCount(RandomTable table, Random random, int count) {
    submitChange(
        table,
        random,
        admin -> admin.setReplicaCount(table.name(), count),
        List.of("table", "set", table.name(), "replicas=" + count),
        Map.of("replicas", count));
  }

  static void submitTtl(RandomTable table, Random random, String ttl) {
    submitChange(
        table,
        random,
        admin -> admin.setTableOptionsAndExpireHistory(table.name(), Map.of("ttl", ttl)),
        List.of("table", "set", table.name(), "ttl=" + ttl, "--yes"),
        Map.of("ttl", ttl, "confirm", true));
  }

  static void submitName(RandomTable table, Random random, String newName) {
    submitChange(
        table,
        random,
        admin -> admin.renameTable(table.name(), newName),
        List.of("table", "rename", table.name(), newName),
        Map.of("name", newName));
  }

  private static void submitChange(
      RandomTable table,
      Random random,
      Consumer<Admin> call,
      List<String> arguments,
      Map<String, Object> request) {
    switch (random.nextInt(3)) {
      case 0 -> call.accept(table.cluster().getClient(ClientRole.ADMIN).getAdmin());
      case 1 -> table.runCommand(random, arguments);
      default ->
          HttpCaller.requireSuccess(
              table
                  .cluster()
                  .getHttpCaller()
                  .postJson(random, table.name() + "/alter", request, null));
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
