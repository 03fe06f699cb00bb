package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.TIMEOUT;
import static io.lodestar.cli.kafka.GatewayFixture.listPartitions;
import static io.lodestar.cli.kafka.ItemWriter.BUCKET_COUNT;
import static io.lodestar.cli.kafka.ReceivedRecord.assertChanges;
import static io.lodestar.cli.kafka.ReceivedRecord.pollOnce;
import static io.lodestar.cli.kafka.ReceivedRecord.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Consumers while gateways and nodes fail. */
@Timeout(600)
class KafkaFaultIT {
  private GatewayFixture fixture;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    fixture = new GatewayFixture(directory, 3, 2);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void consumerReadsEachChangeOnceWhileGatewaysAndLeadersFail() {
    var items = new ItemWriter(fixture, "items");
    fixture.writeUntilCold("items", () -> items.writeChanges(100));
    LocalGateway first = fixture.gateways.getFirst();
    LocalGateway second = fixture.gateways.getLast();
    List<Runnable> faults =
        List.of(
            first::kill,
            () -> fixture.cluster.killNode(1),
            () -> {
              fixture.startGateway(first);
              fixture.cluster.startNode(1);
            },
            second::pause,
            () -> fixture.cluster.pauseNode(2),
            () -> {
              second.resume();
              fixture.cluster.resumeNode(2);
              first.kill();
            });
    items.startWriting();
    try (var consumer = fixture.newConsumer(Map.of("request.timeout.ms", 5000))) {
      consumer.assign(listPartitions("items.changes", BUCKET_COUNT));
      List<ReceivedRecord> records = pollRecords(consumer, 1);
      for (Runnable fault : faults) {
        fault.run();
        records.addAll(pollUntilCurrent(consumer));
      }
      items.stopWriting();
      List<JsonNode> changes = fixture.listChanges("items");
      records.addAll(pollRecords(consumer, changes.size() - records.size()));

      assertChanges("items.changes", records, changes);
    }
  }

  @Test
  void gatewayThatReachesNoNodeLosesItsPartitions() {
    LocalGateway isolated = fixture.gateways.getFirst();
    isolated.kill();
    String unusedAddress = "127.0.0.1:" + Ports.allocatePort();
    isolated.start(
        List.of("--server", unusedAddress, "--peers", fixture.getBootstrapServers()),
        GatewayFixture.JVM_OPTIONS);
    fixture.findCoordinator("any");
    Table table = fixture.createTable("wide", Schema.parse("id INT", "id"), 24);
    IntStream.range(0, 200).forEach(id -> table.upsertRow(Row.of("id", id)));

    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(listPartitions("wide", 24));

      assertThat(pollRecords(consumer, 200)).hasSize(200);
    }
  }

  @Test
  void groupSeesNoGapAndKeepsItsCommitsWhileItsCoordinatorFails() {
    var items = new ItemWriter(fixture, "items");
    fixture.writeUntilCold("items", () -> items.writeChanges(100));
    LocalGateway coordinator = fixture.findCoordinator("pricing");
    List<Runnable> faults =
        List.of(
            () -> {},
            coordinator::kill,
            () -> {
              fixture.startGateway(coordinator);
              fixture.cluster.killNode(
                  fixture.client.getAdmin().getClusterStatus().controllerLeaderId());
            },
            coordinator::pause,
            coordinator::resume);
    var history = new GroupHistory();
    items.startWriting();
    try (var first = new GroupMember(fixture, "pricing", "items", history);
        var second = new GroupMember(fixture, "pricing", "items", history)) {
      for (Runnable fault : faults) {
        fault.run();
        long startMillis = System.currentTimeMillis();
        Polling.waitUntil(
            "both members have committed new changes of all their partitions",
            TIMEOUT,
            () ->
                first.getAssignment().size() == BUCKET_COUNT / 2
                    && second.getAssignment().size() == BUCKET_COUNT / 2
                    && history.countPartitionsCommittedAfter(startMillis) == BUCKET_COUNT);
        System.out.printf("group current after %d ms%n", System.currentTimeMillis() - startMillis);
      }
      items.stopWriting();
      List<JsonNode> changes = fixture.listChanges("items");
      Polling.waitUntil(
          "the group has committed every change",
          TIMEOUT,
          () -> {
            List.of(first, second).forEach(GroupMember::getAssignment);
            return history.countCommittedRecords() == changes.size();
          });

      assertChanges("items", history.listRecords(), changes);
      assertThat(items.table.getReaders().findOffsets("pricing").getOffsets())
          .isEqualTo(history.getCommits());
    }
  }

  @Test
  void declaredLossStopsOnlyTheConsumersThatReadLostChanges() throws Exception {
    Table table = fixture.createTable("stock", Schema.parse("id INT", "id"), 1);
    var partition = new TopicPartition("stock", 0);
    fixture.writeUntilCold("stock", () -> table.upsertRow(Row.of("id", 0)));
    int keptCount = fixture.listChanges("stock").size();
    try (var ahead = fixture.newConsumer(Map.of());
        var behind = fixture.newConsumer(Map.of("max.poll.records", 1));
        var resumed = fixture.newConsumer(Map.of("auto.offset.reset", "none"))) {
      List.of(ahead, behind, resumed).forEach(consumer -> consumer.assign(List.of(partition)));
      pollRecords(behind, 1);
      behind.pause(List.of(partition));
      waitUntilTiered(keptCount);
      Polling.waitUntil(
          "every gateway names the first epoch",
          TIMEOUT,
          () -> fetchLeaderEpochs("stock").equals(List.of(0, 0)));
      fixture.cluster.stopBlobStore();
      fixture.cluster.stopNode(3);
      IntStream.range(100, 105).forEach(id -> table.upsertRow(Row.of("id", id)));
      pollRecords(ahead, keptCount + 5);

      loseFirstTwoNodes();
      Table recovered = fixture.client.openTable("stock");
      IntStream.range(200, 210).forEach(id -> recovered.upsertRow(Row.of("id", id)));

      assertGroupStopsUntilReset(recovered, keptCount);
      // A consumer ignores metadata that is older than its group's offset, and then cannot fetch.
      Polling.waitUntil(
          "every gateway names a new epoch, although only one serves the partition",
          TIMEOUT,
          () -> fetchLeaderEpochs("stock").stream().allMatch(epoch -> epoch > 0));
      assertThatThrownBy(() -> ahead.poll(TIMEOUT))
          .hasMessageContaining(KafkaGatewayIT.INVALID_POSITION);
      resumed.seek(partition, new OffsetAndMetadata(keptCount + 5, Optional.of(0), ""));
      assertThatThrownBy(() -> resumed.poll(TIMEOUT)).isInstanceOf(LogTruncationException.class);
      behind.resume(List.of(partition));
      assertThat(pollRecords(behind, keptCount + 9).subList(keptCount - 1, keptCount + 9))
          .map(ReceivedRecord::key)
          .isEqualTo(IntStream.range(200, 210).mapToObj(id -> "{\"id\":" + id + "}").toList());
    }
  }

  /** The survivors have rebooted, so they cannot prove that their logs are complete. */
  @Test
  void declaredLossThatLostNothingStopsNoConsumerAlthoughItsGatewayDies() {
    LocalGateway first = fixture.gateways.getFirst();
    LocalGateway second = fixture.gateways.getLast();
    second.kill();
    var items = new ItemWriter(fixture, "items");
    fixture.writeUntilCold("items", () -> items.writeChanges(100));
    List<TopicPartition> partitions = listPartitions("items", BUCKET_COUNT);
    try (var consumer = fixture.newConsumer(Map.of("auto.offset.reset", "none", "group.id", "a"));
        var stopped = fixture.newConsumer(Map.of("group.id", "b"))) {
      List.of(consumer, stopped).forEach(each -> each.assign(partitions));
      consumer.seekToBeginning(partitions);
      List<ReceivedRecord> records = pollRecords(consumer, fixture.listChanges("items").size());
      fixture.cluster.stopBlobStore();
      items.writeChanges(100);
      int keptCount =
          findEnds(items.table).getOffsets().values().stream().mapToInt(Long::intValue).sum();
      records.addAll(pollRecords(consumer, keptCount - records.size()));
      Map<TopicPartition, OffsetAndMetadata> keptOffsets =
          Maps.toMap(partitions, partition -> new OffsetAndMetadata(consumer.position(partition)));
      stopped.commitSync(keptOffsets);

      List.of(1, 2, 3).forEach(fixture.cluster::killNode);
      fixture.startGateway(second);
      first.kill();
      fixture.cluster.startBlobStore();
      for (int nodeId : List.of(2, 3)) {
        fixture.cluster.deleteWitnesses(nodeId);
        fixture.cluster.startNode(nodeId);
      }
      declareLost(1);
      items.writeChanges(100);

      // These offsets still have the old epoch.
      consumer.commitSync();
      List<JsonNode> changes = fixture.listChanges("items");
      records.addAll(pollRecords(consumer, changes.size() - keptCount));
      assertChanges("items", records, changes);
      assertThat(findEnds(items.table).getEpochs().values()).allMatch(epoch -> epoch > 0);

      // A group's stored terms outlive all gateways.
      second.kill();
      fixture.startGateway(second);
      assertThat(pollRecords(stopped, changes.size() - keptCount))
          .containsExactlyInAnyOrderElementsOf(records.subList(keptCount, records.size()));
    }
  }

  private static TablePosition findEnds(Table table) {
    return new OffsetFinder(ClientInternals.getContext(table))
        .findEndOffsets(IntStream.range(0, BUCKET_COUNT).boxed().toList())
        .join();
  }

  /** The loss also took the controller's last commits, so this stores one of the old epoch. */
  private void assertGroupStopsUntilReset(Table table, long keptCount) throws Exception {
    var lost = TablePosition.of(table.getInfo().uuid(), Map.of(0, keptCount + 5), Map.of(0, 0));
    new NamedReaderClient(ClientInternals.getContext(table)).commitProgress("mirror", lost);
    Map<String, Object> settings = Map.of("group.id", "mirror");
    try (var member = fixture.newConsumer(settings)) {
      member.subscribe(List.of("stock"));
      assertThatThrownBy(() -> member.poll(TIMEOUT))
          .hasMessageContaining(KafkaGroupIT.INVALID_OFFSETS);
    }
    try (Admin admin = fixture.newAdmin();
        var member = fixture.newConsumer(settings)) {
      KafkaGroupIT.resetGroup(admin, "mirror", new TopicPartition("stock", 0), keptCount);
      member.subscribe(List.of("stock"));
      assertThat(pollRecords(member, 10).getFirst().key()).isEqualTo("{\"id\":200}");
    }
  }

  /** Returns the epoch of partition 0 in each gateway's metadata, or -1 after an error. */
  private List<Integer> fetchLeaderEpochs(String topic) {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    List<Integer> epochs = new ArrayList<>();
    for (LocalGateway gateway : fixture.gateways) {
      try (var connection = new RawConnection(gateway.getAddress())) {
        var partitions =
            connection
                .call(request, 8, MetadataResponseData.class)
                .topics()
                .find(topic)
                .partitions();
        epochs.add(partitions.isEmpty() ? -1 : partitions.getFirst().leaderEpoch());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return epochs;
  }

  private void waitUntilTiered(int offset) {
    Polling.waitUntil(
        "offset " + offset + " is tiered",
        TIMEOUT,
        () ->
            fixture
                .runCommand("table", "buckets", "stock")
                .getField("tiered_offset")
                .equals(List.of(String.valueOf(offset))));
  }

  private void loseFirstTwoNodes() {
    List.of(1, 2).forEach(fixture.cluster::killNode);
    fixture.cluster.startBlobStore();
    fixture.cluster.startNode(3);
    List.of(1, 2).forEach(this::declareLost);
  }

  private void declareLost(int nodeId) {
    Polling.waitUntil(
        "node " + nodeId + " is declared lost",
        TIMEOUT,
        () -> {
          try {
            fixture.client.getAdmin().removeLostNode(nodeId);
            return true;
          } catch (LodestarException e) {
            return false;
          }
        });
  }

  /** Polls until every partition has delivered a change that was written after this call. */
  private static List<ReceivedRecord> pollUntilCurrent(KafkaConsumer<String, String> consumer) {
    long startMillis = System.currentTimeMillis();
    List<ReceivedRecord> records = new ArrayList<>();
    Polling.waitUntil(
        "every partition has a new change",
        TIMEOUT,
        () -> {
          records.addAll(pollOnce(consumer));
          return records.stream()
                  .filter(record -> record.timestampMillis() > startMillis)
                  .map(ReceivedRecord::partition)
                  .distinct()
                  .count()
              == BUCKET_COUNT;
        });
    System.out.printf("current after %d ms%n", System.currentTimeMillis() - startMillis);
    return records;
  }
}
