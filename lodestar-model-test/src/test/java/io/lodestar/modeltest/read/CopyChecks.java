package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;

import io.lodestar.client.Lodestar;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.Selection;
import io.lodestar.modeltest.model.TableModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowingConsumer;

/** Copies of the current rows into a new table, which must then hold the same rows. */
public final class CopyChecks {
  private CopyChecks() {}

  /** Exports a file in one of the documented ways, and imports it. */
  public static void checkExportAndImport(RandomTable table, Random random) {
    compareCopy(
        table,
        random,
        copyName -> {
          Path file = table.cluster().getDirectory().resolve(copyName);
          List<String> importArguments =
              new ArrayList<>(List.of("import", copyName, file.toString()));
          switch (random.nextInt(4)) {
            case 0 ->
                table.runCommand(
                    random,
                    List.of(
                        "sql", "COPY \"" + table.name() + "\" TO '" + file + "' (FORMAT parquet)"));
            case 1 ->
                Files.writeString(file, table.runCommand(random, List.of("scan", table.name())));
            case 2 -> {
              Files.writeString(
                  file, table.runCommand(random, List.of("scan", table.name(), "--format=csv")));
              importArguments.add("--apostrophes=strip");
            }
            default -> {
              Files.writeString(
                  file,
                  table.runCommand(
                      random, List.of("scan", table.name(), "--format=csv", "--csv-verbatim")));
              importArguments.add("--apostrophes=keep");
            }
          }
          table.runCommand(random, importArguments);
        });
  }

  /** {@code copyInto} takes the name of an empty table with the schema of {@code table}. */
  public static void compareCopy(
      RandomTable table, Random random, ThrowingConsumer<String> copyInto) {
    String copyName = "copy_" + random.nextLong(Long.MAX_VALUE);
    TableModel model = table.model();
    RandomTable.createEmptyTable(table.cluster(), random, copyName, model.getSchema());
    copyInto.accept(copyName);
    Lodestar client = table.cluster().getClient(ClientRole.ADMIN);
    List<Map<String, Object>> rows = new ArrayList<>();
    client.openTable(copyName).newScan().forEachRow(row -> rows.add(ClientObjects.toModelRow(row)));
    assertSameElements(
        copyName,
        Relation.ofRows(model, model.getEndOffsets())
            .selectRows(new Selection(table.getColumns(), List.of())),
        rows);
    client.getAdmin().dropTable(copyName);
  }
}
