package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table create}. */
@Command(name = "create", description = "Creates a table.")
final class CreateTableCommand extends NamedTableSubcommand {
  @Option(
      names = "--columns",
      required = true,
      paramLabel = "DEFINITIONS",
      description =
          "Such as \"sku STRING, stock BIGINT NOT NULL\". Types: BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, DECIMAL(p,s), STRING, BYTES, DATE, TIMESTAMP, UUID, JSON, ARRAY<TYPE>, MAP<TYPE, TYPE>, ROW<NAME TYPE, ...>.")
  String columns = "";

  @Option(
      names = "--primary-key",
      required = true,
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "COLUMN",
      description = "The key columns.")
  List<String> primaryKey = new ArrayList<>();

  @Option(
      names = "--bucket-key",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "COLUMN",
      description = "The prefix of the primary key that chooses the bucket. Default: all of it.")
  List<String> bucketKey = new ArrayList<>();

  @Option(
      names = "--buckets",
      required = true,
      paramLabel = "N",
      description = "The number of hash partitions, which cannot change later.")
  int bucketCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The copies of each bucket. Default: 3.")
  int replicaCount = 3;

  @Option(
      names = "--option",
      paramLabel = "KEY=VALUE",
      description = "A table option, such as retention=90d.")
  Map<String, String> options = new TreeMap<>();

  @Override
  List<TableInfo> execute(Lodestar client) {
    return List.of(
        client
            .getAdmin()
            .createTable(
                new TableSpec(
                    name,
                    Column.parseList(columns),
                    primaryKey,
                    bucketKey,
                    bucketCount,
                    replicaCount,
                    options)));
  }
}
