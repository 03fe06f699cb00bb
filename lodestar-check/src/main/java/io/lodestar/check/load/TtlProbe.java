package io.lodestar.check.load;

import static java.util.Objects.requireNonNull;

import io.lodestar.check.endpoint.ClientCredentials;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.TtlEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes to a table with a short TTL, and records when its rows are absent. */
final class TtlProbe implements AutoCloseable {
  private static final Duration TTL = Duration.ofSeconds(5);

  /** At five writes a second, about half of the rows expire before their next write. */
  private static final int KEY_COUNT = 40;

  private static final Field<Integer> ID = Field.ofInt("id");
  private static final Field<Long> WRITTEN = Field.ofLong("written");

  private final EventLog log;
  private final Lodestar client;
  private final Table table;

  TtlProbe(EventLog log, String servers, String tableName, int replicaCount) {
    this.log = log;
    client = Lodestar.connectToCluster(ClientCredentials.createConfig(servers));
    table =
        client.createTable(
            TableSpec.of(tableName, ID, WRITTEN)
                .withPrimaryKey(ID)
                .withBucketCount(3)
                .withReplicaCount(replicaCount)
                .withOptions(Map.of("ttl", TTL.toSeconds() + "s")));
  }

  void writeAndSample() {
    int id = ThreadLocalRandom.current().nextInt(KEY_COUNT);
    long startNanos = log.getNanos();
    table.upsertRow(Row.of(ID, id).withValue(WRITTEN, startNanos));
    log.addEvent(new TtlEvent.TtlWrite(id, startNanos, TTL.toNanos()));
    List<Integer> absentIds = findAbsentIds();
    log.addEvent(new TtlEvent.TtlAbsence(absentIds, log.getNanos()));
  }

  /** Throws until all rows have expired. */
  void recordFinalChanges() {
    if (findAbsentIds().size() < KEY_COUNT) {
      throw new UnavailableException("rows of the table with a TTL have not expired yet");
    }
    List<TtlEvent.TtlChange> changes = new ArrayList<>();
    try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      while (!stream.isFinished()) {
        Change change = stream.nextChange(Duration.ofSeconds(1));
        if (change != null) {
          Row row = requireNonNull(change.after() == null ? change.before() : change.after());
          changes.add(
              new TtlEvent.TtlChange(
                  requireNonNull(row.getValue(ID)),
                  findWriteNanos(change.before()),
                  findWriteNanos(change.after()),
                  change.expired()));
        }
      }
    }
    log.addEvent(new TtlEvent.TtlChangelog(changes));
  }

  @Override
  public void close() {
    client.close();
  }

  private List<Integer> findAbsentIds() {
    var rows =
        table.lookupRows(IntStream.range(0, KEY_COUNT).mapToObj(id -> Row.of(ID, id)).toList());
    return IntStream.range(0, KEY_COUNT).filter(id -> rows.get(id).isEmpty()).boxed().toList();
  }

  private static @Nullable Long findWriteNanos(@Nullable Row row) {
    return row == null ? null : row.getValue(WRITTEN);
  }
}
