package io.lodestar.check.endpoint;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.lodestar.client.Row;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.VersionedItem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The command line, SQL included. */
public final class CommandEndpoint implements Endpoint {
  private final String servers;
  private final String tableName;
  private final Schema schema;
  private final TextFormats formats;
  private final CommandPipeline writes;
  private final CommandPipeline lookups;
  private volatile @Nullable CommandProcess follower;

  public CommandEndpoint(String servers, String tableName, Schema schema) {
    this.servers = servers;
    this.tableName = tableName;
    this.schema = schema;
    formats = new TextFormats(schema);
    writes =
        new CommandPipeline(List.of("write", tableName, "--server", servers, "--timeout", "4s"));
    lookups =
        new CommandPipeline(List.of("get", tableName, "--server", servers, "--timeout", "4s"));
  }

  /** Runs a command to its end, and returns its lines. */
  public List<JsonNode> runCommand(String... arguments) {
    return startCommand(Map.of(), arguments).getOutput().readAll();
  }

  /** Scans with {@code lodestar sql}, which cannot name offsets. */
  public ScanResult queryRows(ScanParameters query) {
    String relation =
        query.timeMicros() == null
            ? tableName
            : tableName + "_as_of('" + TextFormats.toInstant(query.timeMicros()) + "')";
    String filter =
        query.filter().isEmpty() ? "" : " WHERE " + formats.formatSqlFilter(query.filter());
    String columns = query.columns() == null ? "*" : String.join(", ", query.columns());
    return new ScanResult(
        runCommand("sql", "SELECT " + columns + " FROM " + relation + filter).stream()
            .map(formats::parseRow)
            .toList(),
        null);
  }

  /** Reads the changes from a time with {@code lodestar sql}. */
  public ChangeSource queryChanges(StreamQuery query) {
    String sql =
        "SELECT * FROM %s_changelog_since('%s') ORDER BY _bucket, _offset"
            .formatted(tableName, TextFormats.toInstant(query.timeMicros()));
    return startCommand(Map.of(), "sql", sql).getOutput().toChangeSource(this::parseChangelogRow);
  }

  /** Computes the current rows from {@code changes --from snapshot}. */
  public ScanResult replaySnapshot(ScanParameters query) {
    Multiset<Row> rows = HashMultiset.create();
    for (JsonNode line :
        startCommand(formats.formatScanQuery(query), "changes", tableName, "--from", "snapshot")
            .getOutput()
            .readAll()) {
      RowChange change = requireNonNull(formats.parseChange(line));
      checkState(
          change.before() == null || rows.remove(omitAddedColumns(change.before(), query)),
          "the snapshot lacks the before-image of %s",
          change);
      if (change.after() != null) {
        rows.add(omitAddedColumns(change.after(), query));
      }
    }
    return new ScanResult(List.copyOf(rows), null);
  }

  @Override
  public String getName() {
    return "cli";
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public CompletableFuture<Outcome> submitWrite(
      long writeId, List<Operation> operations, @Nullable String idempotencyKey) {
    return writes
        .submitLine(formats.formatKeyedWrite(writeId, operations, idempotencyKey))
        .thenApply(TextFormats::parseOutcome);
  }

  @Override
  public CompletableFuture<Optional<VersionedItem>> submitLookup(Key key) {
    return lookups.submitLine(formats.formatKey(key).toString()).thenApply(formats::parseLookup);
  }

  @Override
  public ScanResult scanRows(ScanParameters query) {
    return new ScanResult(
        startCommand(formats.formatScanQuery(query), "scan", tableName)
            .getOutput()
            .readAll()
            .stream()
            .map(formats::parseRow)
            .toList(),
        null);
  }

  /** A stream that follows is killed after 10 to 30 s, so a named reader has to resume. */
  @Override
  public ChangeSource openStream(StreamQuery query) {
    Map<String, String> options = formats.formatStreamQuery(query);
    if (query.start() == StreamQuery.Start.NAMED_READER) {
      options.put("reader", StreamQuery.READER_NAME);
      options.put("commit", "printed");
    }
    CommandProcess process;
    if (query.follows()) {
      process = startCommand(options, "changes", tableName, "--follow");
      follower = process;
      CompletableFuture.delayedExecutor(
              ThreadLocalRandom.current().nextLong(10_000, 30_000), TimeUnit.MILLISECONDS)
          .execute(process::kill);
    } else {
      process = startCommand(options, "changes", tableName);
    }
    return process.getOutput().toChangeSource(formats::parseChange);
  }

  /** Call it before the first stream from offsets. */
  public void bindToTable(UUID tableUuid) {
    formats.bindToTable(tableUuid);
  }

  /** Kills the process of the newest stream that follows. */
  public void killFollower() {
    Optional.ofNullable(follower).ifPresent(CommandProcess::kill);
  }

  @Override
  public void close() {
    killFollower();
    writes.close();
    lookups.close();
  }

  private CommandProcess startCommand(Map<String, String> options, String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--server=" + servers);
    options.forEach((name, value) -> all.add("--" + name.replace('_', '-') + "=" + value));
    return new CommandProcess(all);
  }

  /** Makes the images of one row equal, even if a column was added between their deliveries. */
  private Row omitAddedColumns(Row row, ScanParameters query) {
    return query.columns() == null
        ? Row.copyOf(Maps.filterKeys(row.toMap(), schema::hasColumn))
        : row;
  }

  private Row parseImage(JsonNode changelogRow) {
    ObjectNode image = changelogRow.deepCopy();
    image.properties().removeIf(field -> field.getKey().startsWith("_"));
    return formats.parseRow(image);
  }

  private RowChange parseChangelogRow(JsonNode row) {
    Row image = parseImage(row);
    String operation = row.required("_op").asText();
    Row before = operation.equals("delete") ? image : null;
    if (operation.equals("update")) {
      BitSet changedColumns =
          BitSet.valueOf(Base64.getDecoder().decode(row.required("_changed").asText()));

      ObjectNode oldRow = row.deepCopy();
      changedColumns.stream()
          .mapToObj(slot -> schema.getColumn(schema.getValueColumn(slot)).name())
          .forEach(column -> oldRow.set(column, row.required("_old_" + column)));
      before = parseImage(oldRow);
    }
    return new RowChange(
        row.required("_bucket").asInt(),
        row.required("_offset").asLong(),
        TextFormats.toMicros(Instant.parse(row.required("_timestamp").asText())),
        before,
        operation.equals("delete") ? null : image);
  }
}
