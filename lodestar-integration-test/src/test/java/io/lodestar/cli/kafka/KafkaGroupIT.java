package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.TIMEOUT;
import static io.lodestar.cli.kafka.ItemWriter.BUCKET_COUNT;
import static io.lodestar.cli.kafka.ReceivedRecord.assertChanges;
import static io.lodestar.cli.kafka.ReceivedRecord.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumer groups, against two gateways. */
@Timeout(300)
class KafkaGroupIT {
  /** The message of {@code POLICY_VIOLATION}. */
  static final String INVALID_OFFSETS = "do not satisfy the configured policy";

  @TempDir static Path directory;
  private static GatewayFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture = new GatewayFixture(directory, 1, 2);
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void membersSharePartitionsAndTheGroupIsANamedReader() throws Exception {
    var items = new ItemWriter(fixture, "items");
    items.writeChanges(300);
    var history = new GroupHistory();
    var partition = new TopicPartition("items.changes", 0);
    try (Admin admin = fixture.newAdmin()) {
      try (var first = new GroupMember(fixture, "pricing", "items.changes", history)) {
        try (var second = new GroupMember(fixture, "pricing", "items.changes", history)) {
          Polling.waitUntil(
              "each member has half of the partitions",
              TIMEOUT,
              () -> first.getAssignment().size() == 3 && second.getAssignment().size() == 3);
          items.writeChanges(300);

          assertThat(describeGroup(admin, "pricing").members()).hasSize(2);
          assertThatThrownBy(() -> resetGroup(admin, "pricing", partition, 0))
              .hasCauseInstanceOf(UnknownMemberIdException.class);
          assertThatThrownBy(() -> admin.deleteConsumerGroups(List.of("pricing")).all().get())
              .hasCauseInstanceOf(GroupNotEmptyException.class);
        }
        items.writeChanges(300);
        List<JsonNode> changes = fixture.listChanges("items");
        Polling.waitUntil(
            "the remaining member has committed every change",
            TIMEOUT,
            () ->
                first.getAssignment().size() == BUCKET_COUNT
                    && history.countCommittedRecords() == changes.size());
        assertChanges("items.changes", history.listRecords(), changes);
      }
      var readers = fixture.runCommand("readers", "items");
      assertThat(readers.getField("reader")).containsExactly("pricing.changes");
      assertThat(readers.getField("lag")).containsExactly("0");
      Polling.waitUntil(
          "the group is empty",
          TIMEOUT,
          () -> describeGroup(admin, "pricing").groupState() == GroupState.EMPTY);
      assertThat(admin.listGroups().all().get()).map(GroupListing::groupId).contains("pricing");

      resetGroup(admin, "pricing", partition, history.getCommits().get(0) - 5);
      assertThat(fixture.runCommand("readers", "items").getField("lag")).containsExactly("5");
      admin.deleteConsumerGroups(List.of("pricing")).all().get();
      assertThat(fixture.runCommand("readers", "items").getLines()).isEmpty();
    }
  }

  /** A former coordinator's late request does the same. Consumers stop at any other error. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestThatRacesWithAnotherGenerationIsRetriable(boolean isJoin) throws IOException {
    String topic = isJoin ? "raced_joins" : "raced_commits";
    createTable(topic, 1);
    NamedReaders readers = fixture.client.openTable(topic).getReaders();
    Set<Errors> errors = EnumSet.noneOf(Errors.class);
    for (LocalGateway gateway : fixture.gateways) {
      try (var member = new RawMember(gateway.getAddress(), topic, topic)) {
        for (int round = 0; round < 100; round++) {
          var fence = readers.startGenerationAsync(topic).exceptionally(_ -> null);
          errors.add(isJoin ? member.requestMemberId() : member.commitOffset(0));
          var unused = fence.join();
        }
      }
    }

    assertThat(errors)
        .isSubsetOf(
            isJoin ? Errors.MEMBER_ID_REQUIRED : Errors.NONE,
            Errors.NOT_COORDINATOR,
            Errors.UNKNOWN_MEMBER_ID,
            Errors.COORDINATOR_LOAD_IN_PROGRESS)
        .isNotEqualTo(Set.of(Errors.NOT_COORDINATOR));
  }

  @Test
  void groupResumesAndRewindsWithSeparateOffsetsPerTopic() {
    createTable("resumed", 10);
    var partition = new TopicPartition("resumed", 0);
    try (var consumer = subscribe("audit", "resumed")) {
      pollRecords(consumer, 10);
      consumer.commitSync();
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(4)));
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(6)));
      assertThatThrownBy(() -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(11))))
          .hasMessageContaining(INVALID_OFFSETS);
      assertThatThrownBy(
              () -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(7, "note"))))
          .isInstanceOf(OffsetMetadataTooLarge.class);
    }
    try (var consumer = fixture.newConsumer(Map.of("group.id", "audit"))) {
      var envelopes = new TopicPartition("resumed.changes", 0);
      consumer.assign(List.of(partition, envelopes));
      assertThat(consumer.position(partition)).isEqualTo(6);
      assertThat(consumer.position(envelopes)).isZero();
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(8)));
    }
    assertThat(
            fixture
                .runCommand("changes", "resumed", "--reader=audit", "--commit=none")
                .getField("offset"))
        .containsExactly("8", "9");
  }

  @Test
  void formerMemberAndFormerCoordinatorCannotCommit() throws IOException {
    Table table = createTable("fenced", 10);
    LocalGateway coordinator = fixture.findCoordinator("billing");
    LocalGateway other = fixture.gateways.get(1 - fixture.gateways.indexOf(coordinator));
    try (var first = new RawMember(coordinator.getAddress(), "billing", "fenced");
        var second = new RawMember(coordinator.getAddress(), "billing", "fenced");
        var third = new RawMember(other.getAddress(), "billing", "fenced")) {
      first.joinGroup();
      assertThat(first.commitOffset(1)).isEqualTo(Errors.NONE);
      second.joinGroup();
      assertThat(first.commitOffset(9)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
      assertThat(second.commitOffset(2)).isEqualTo(Errors.NONE);

      coordinator.pause();
      try {
        Polling.waitUntil(
            "the other gateway has taken over",
            TIMEOUT,
            () -> third.findCoordinatorPort() == other.getAddress().port());
        third.joinGroup();
        assertThat(third.commitOffset(3)).isEqualTo(Errors.NONE);
      } finally {
        coordinator.resume();
      }

      assertThat(second.commitOffset(9)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
      assertThat(table.getReaders().findOffsets("billing").getOffsets()).isEqualTo(Map.of(0, 3L));
    }
    // The next test's group must not join the gateway that stood in.
    fixture.findCoordinator("billing");
  }

  @Test
  void recreatedTableStopsTheGroupUntilItIsReset() throws Exception {
    createTable("recreated", 3);
    try (var consumer = subscribe("mirror", "recreated")) {
      pollRecords(consumer, 3);
      consumer.commitSync();
      fixture.client.getAdmin().dropAndPurgeTable("recreated");
      createTable("recreated", 8);

      assertThatThrownBy(consumer::commitSync).hasMessageContaining(INVALID_OFFSETS);
    }
    try (var consumer = subscribe("mirror", "recreated")) {
      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).hasMessageContaining(INVALID_OFFSETS);
    }

    try (Admin admin = fixture.newAdmin()) {
      resetGroup(admin, "mirror", new TopicPartition("recreated", 0), 0);
    }
    try (var consumer = subscribe("mirror", "recreated")) {
      assertThat(pollRecords(consumer, 8).getFirst().offset()).isZero();
    }
  }

  @Test
  void refusesGroupIdsThatAreNoReaderNames() {
    createTable("named", 1);
    for (String groupId : List.of("two words", "audit.changes")) {
      try (var consumer = subscribe(groupId, "named")) {
        assertThatThrownBy(() -> consumer.poll(TIMEOUT)).hasMessageContaining("group id");
      }
    }
  }

  static void resetGroup(Admin admin, String groupId, TopicPartition partition, long offset)
      throws Exception {
    admin
        .alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  private static ConsumerGroupDescription describeGroup(Admin admin, String groupId) {
    var groups = admin.describeConsumerGroups(List.of(groupId)).all();
    return groups.toCompletionStage().toCompletableFuture().join().get(groupId);
  }

  @Test
  void groupContinuesUnderTheNewNameOfAnAlteredTable() {
    Table table =
        fixture.createTable("draft", Schema.parse("id INT, count INT, note STRING", "id"), 1);
    table.upsertRow(Row.of("id", 1).withValue("count", 1).withValue("note", "first"));
    var admin = fixture.client.getAdmin();
    try (var consumer = subscribe("review", "draft")) {
      pollRecords(consumer, 1);
      admin.widenColumn("draft", "count", DataType.BIGINT);
      admin.renameColumn("draft", "count", "total");
      admin.dropColumn("draft", "note");
      table.upsertRow(Row.of("id", 2).withValue("total", 1L << 40));
      assertThat(pollRecords(consumer, 1).getFirst().value().toString())
          .isEqualTo("{\"id\":2,\"total\":1099511627776}");
      consumer.commitSync();
    }

    admin.renameTable("draft", "published");
    table.upsertRow(Row.of("id", 3));
    try (var consumer = subscribe("review", "published")) {
      assertThat(pollRecords(consumer, 1).getFirst().offset()).isEqualTo(2);
      assertThat(consumer.partitionsFor("draft")).isEmpty();
    }
  }

  private static KafkaConsumer<String, String> subscribe(String groupId, String topic) {
    var consumer = fixture.newConsumer(Map.of("group.id", groupId));
    consumer.subscribe(List.of(topic));
    return consumer;
  }

  private static Table createTable(String name, int rowCount) {
    Table table = fixture.createTable(name, Schema.parse("id INT", "id"), 1);
    IntStream.range(0, rowCount).forEach(id -> table.upsertRow(Row.of("id", id)));
    return table;
  }
}
