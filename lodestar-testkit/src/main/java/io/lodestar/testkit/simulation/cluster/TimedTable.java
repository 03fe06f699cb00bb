package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A table whose acknowledged writes are recorded with the simulation's true time. */
public final class TimedTable {
  public static final List<Integer> BUCKETS = List.of(0, 1, 2);

  /** One term of one process's replica. */
  record Leadership(Replica replica, long term) {
    static Leadership of(Replica replica) {
      return new Leadership(replica, replica.getTerm());
    }
  }

  /** {@code leadership} is null unless it lasted from the write's start to its end. */
  record TimedWrite(
      int bucket, long offset, long startMicros, long endMicros, @Nullable Leadership leadership) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Table table;
  private final List<TimedWrite> writes = new ArrayList<>();
  private long lastId;

  /** Creates the table, and writes to each of its buckets. */
  public TimedTable(
      SimulatedCluster cluster,
      SimulatedClient client,
      String name,
      int replicaCount,
      Map<String, String> options) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    TableSpec spec =
        TableSpec.of(name, Schema.parse("id BIGINT", "id"))
            .withBucketCount(BUCKETS.size())
            .withReplicaCount(replicaCount)
            .withOptions(options);
    table =
        simulation.await(
            "the table is created",
            SimulatedCluster.TIMEOUT,
            client.client().createTableAsync(spec));
    cluster.awaitHealthy();
    writeToEveryBucket();
  }

  public Table getTable() {
    return table;
  }

  /** Fails unless each bucket applies a write. */
  public void writeToEveryBucket() {
    int firstIndex = writes.size();
    while (writes.stream().skip(firstIndex).map(TimedWrite::bucket).distinct().count()
        < BUCKETS.size()) {
      if (!simulation.await("a write completes", SimulatedCluster.TIMEOUT, submitWrite())) {
        throw new AssertionError("liveness: table " + table.getInfo().name() + " refused a write");
      }
    }
  }

  public CompletableFuture<HistoryRpcs.HistoryOffsets> fetchHistoryOffsets() {
    return getContext(table)
        .getClient()
        .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(table.getInfo()));
  }

  List<TimedWrite> getWrites() {
    return Collections.unmodifiableList(writes);
  }

  /** Completes with whether the write was acknowledged. */
  @CanIgnoreReturnValue
  CompletableFuture<Boolean> submitWrite() {
    long startMicros = simulation.getTrueTimeMicros();
    List<@Nullable Leadership> leaderships = new ArrayList<>();
    BUCKETS.forEach(bucket -> leaderships.add(findLeadership(bucket)));
    return table
        .writeAsync(Write.upsert(Row.of("id", ++lastId)))
        .handle(
            (result, failure) -> {
              if (result instanceof WriteResult.Applied applied) {
                Leadership leadership = findLeadership(applied.bucket());
                writes.add(
                    new TimedWrite(
                        applied.bucket(),
                        applied.offset(),
                        startMicros,
                        simulation.getTrueTimeMicros(),
                        leaderships.contains(leadership) ? leadership : null));
                return true;
              }
              RecordingClient.checkFailure(
                  simulation, failure, Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN));
              return false;
            });
  }

  private @Nullable Leadership findLeadership(int bucket) {
    long groupId = table.getInfo().getGroupId(bucket);
    return cluster
        .findLeader(groupId)
        .flatMap(node -> node.findReplica(groupId))
        .map(Leadership::of)
        .orElse(null);
  }
}
