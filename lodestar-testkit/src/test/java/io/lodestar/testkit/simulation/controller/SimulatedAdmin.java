package io.lodestar.testkit.simulation.controller;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Makes blocking administration calls on a simulated cluster. */
final class SimulatedAdmin {
  private final SimulatedCluster cluster;
  private final Lodestar client;
  private long nextRowId;

  SimulatedAdmin(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
  }

  static TableSpec createSpec(String name, int bucketCount) {
    return TableSpec.of(name, Schema.parse("id BIGINT, stock INT", "id"))
        .withBucketCount(bucketCount);
  }

  Lodestar getClient() {
    return client;
  }

  @CanIgnoreReturnValue
  <T> T await(CompletableFuture<T> future) {
    cluster
        .getSimulation()
        .runUntil("the call ends", SimulatedCluster.TIMEOUT.multipliedBy(2), future::isDone);
    return future.join();
  }

  @CanIgnoreReturnValue
  <Q, R> R call(RpcMethod<Q, R> method, Q request) {
    return await(getContext(client).call(method, request));
  }

  @CanIgnoreReturnValue
  Table createTable(String name, int bucketCount) {
    return await(client.createTableAsync(createSpec(name, bucketCount)));
  }

  /** Writes {@code rowCount} keys that no earlier call has written. */
  void insertRows(Table table, int rowCount) {
    long firstId = nextRowId;
    nextRowId += rowCount;
    LongStream.range(firstId, nextRowId)
        .mapToObj(id -> table.writeAsync(Write.upsert(Row.of("id", id))))
        .toList()
        .forEach(write -> assertThat(await(write)).isInstanceOf(WriteResult.Applied.class));
  }

  List<String> listTableNames() {
    return await(client.getAdmin().listTablesAsync()).stream().map(TableInfo::name).toList();
  }

  ClusterStatus getStatus() {
    return call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE);
  }

  /** Polls the status once per simulated second. */
  void waitForStatus(String description, Predicate<ClusterStatus> condition) {
    for (int second = 0; !condition.test(getStatus()); second++) {
      assertThat(second).as(description).isLessThan(600);
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
    }
  }
}
