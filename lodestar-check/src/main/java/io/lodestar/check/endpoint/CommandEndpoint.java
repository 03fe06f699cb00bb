package io.lodestar.check.endpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.check.event.Change;
import io.lodestar.check.event.Item;
import io.lodestar.check.event.Key;
import io.lodestar.check.event.Operation;
import io.lodestar.check.event.Outcome;
import io.lodestar.check.event.ScanQuery;
import io.lodestar.check.event.StreamQuery;
import io.lodestar.check.event.VersionedItem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The command line, SQL included. It has no idempotency keys. */
public final class CommandEndpoint implements Endpoint {
  private final String servers;
  private final String tableName;
  private final CommandPipeline writes;
  private final CommandPipeline lookups;
  private volatile @Nullable CommandProcess follower;

  public CommandEndpoint(String servers, String tableName) {
    this.servers = servers;
    this.tableName = tableName;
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
  public ScanResult queryRows(ScanQuery query) {
    String relation =
        query.timeMicros() == null
            ? tableName
            : tableName + "_as_of('" + TextFormats.toInstant(query.timeMicros()) + "')";
    String filter = query.minStock() == null ? "" : " WHERE stock >= " + query.minStock();
    return new ScanResult(
        runCommand("sql", "SELECT * FROM " + relation + filter).stream()
            .map(TextFormats::parseItem)
            .toList(),
        null);
  }

  /** Reads the changes from a time with {@code lodestar sql}. */
  public ChangeSource queryChanges(StreamQuery query) {
    String sql =
        "SELECT * FROM %s_changelog_since('%s') ORDER BY _bucket, _offset"
            .formatted(tableName, TextFormats.toInstant(query.timeMicros()));
    return startCommand(Map.of(), "sql", sql)
        .getOutput()
        .toChangeSource(CommandEndpoint::parseChangelogRow);
  }

  /** Computes the current rows from {@code changes --from snapshot}. */
  public ScanResult replaySnapshot() {
    Map<Key, Item> rows = new HashMap<>();
    for (JsonNode line : runCommand("changes", tableName, "--from", "snapshot")) {
      Change change = requireNonNull(TextFormats.parseChange(line));
      Item previous =
          change.after() == null
              ? rows.remove(change.findKey())
              : rows.put(change.findKey(), change.after());
      if (!Objects.equals(previous, change.before())) {
        throw new IllegalStateException("the snapshot has " + previous + " before " + change);
      }
    }
    return new ScanResult(List.copyOf(rows.values()), null);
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
    checkArgument(idempotencyKey == null, "the command line takes no idempotency key");
    return writes
        .submitLine(TextFormats.formatWrite(writeId, operations))
        .thenApply(TextFormats::parseOutcome);
  }

  @Override
  public CompletableFuture<Optional<VersionedItem>> submitLookup(Key key) {
    return lookups
        .submitLine(TextFormats.formatKey(key).toString())
        .thenApply(TextFormats::parseLookup);
  }

  @Override
  public ScanResult scanRows(ScanQuery query) {
    return new ScanResult(
        startCommand(TextFormats.formatScanQuery(query), "scan", tableName)
            .getOutput()
            .readAll()
            .stream()
            .map(TextFormats::parseItem)
            .toList(),
        null);
  }

  /** A stream that follows is killed after 10 to 30 s, so a named reader has to resume. */
  @Override
  public ChangeSource openStream(StreamQuery query) {
    Map<String, String> options = TextFormats.formatStreamQuery(query);
    if (query.start() == StreamQuery.Start.NAMED_READER) {
      options.put("reader", StreamQuery.READER_NAME);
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
    return process.getOutput().toChangeSource(TextFormats::parseChange);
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

  private static Change parseChangelogRow(JsonNode row) {
    Item item = TextFormats.parseItem(row);
    String operation = row.required("_op").asText();
    Item before = operation.equals("delete") ? item : null;
    if (operation.equals("update")) {
      BitSet changedColumns =
          BitSet.valueOf(Base64.getDecoder().decode(row.required("_changed").asText()));
      List<String> columns = List.of("write_id", "stock", "note");
      ObjectNode oldRow = row.deepCopy();
      changedColumns.stream()
          .mapToObj(columns::get)
          .forEach(column -> oldRow.set(column, row.required("_old_" + column)));
      before = TextFormats.parseItem(oldRow);
    }
    return new Change(
        row.required("_bucket").asInt(),
        row.required("_offset").asLong(),
        TextFormats.toMicros(Instant.parse(row.required("_timestamp").asText())),
        before,
        operation.equals("delete") ? null : item);
  }
}
