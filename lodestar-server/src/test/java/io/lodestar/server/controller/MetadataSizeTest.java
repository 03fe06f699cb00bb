package io.lodestar.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.placement.BucketLoad;
import io.lodestar.server.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The largest metadata and reports fit into the frames and log entries that carry them. */
class MetadataSizeTest {
  private final Random random = new Random(1);

  @Test
  void mostTablesAndBucketsAreAdmittedUntilTheirEncodingReachesTheLimit() {
    ClusterMetadata empty = MetadataHistory.generateVersions(1, 1).getFirst();
    var editor = new MetadataEditor(empty);
    Schema narrow = Schema.parse("id BIGINT, stock INT", "id");
    Schema widest = createWidestSchema();
    for (int id = 1; id <= TableAdmin.MAX_TABLE_COUNT; id++) {
      int bucketCount = id <= 100 ? 4000 : id <= 1100 ? 11 : 10;
      editor.addTable(
          new TableInfo(
              id,
              new UUID(random.nextLong(), random.nextLong()),
              createName(),
              id <= 100 ? widest : narrow,
              bucketCount,
              7,
              Map.of()),
          Stream.generate(() -> random.ints(1, 751).distinct().limit(7).boxed().toList())
              .limit(bucketCount)
              .toList());
    }
    ClusterMetadata full = editor.build();
    new MetadataLimits().checkGrowth(empty, full, full.tables().get(1).info(), 1L << 30);

    var state = new ControllerState();
    var command = new ControllerState.MetadataCommand(MetadataCodec.encode(full, 0), 0, null);
    Object unused =
        state.applyCommand(
            ControllerState.encodeCommand(ControllerState.METADATA_OWNER, Json.encode(command)));
    state.installSnapshot(state.createSnapshot());
    assertThat(full.equals(state.findMetadata())).isTrue();

    var widener = new MetadataEditor(full);
    full.tables()
        .subMap(101, 200)
        .values()
        .forEach(table -> widener.updateTable(table.info().withSchema(widest)));
    ClusterMetadata excessive = widener.build();
    assertThatThrownBy(
            () ->
                new MetadataLimits()
                    .checkGrowth(full, excessive, excessive.tables().get(101).info(), 1L << 30))
        .hasMessageContaining("the limit is " + MetadataLimits.MAX_ENCODED_BYTES);
  }

  @Test
  void metadataAtTheLimitFitsAfterFurtherChangesOfPlacement() {
    byte[] delta = new byte[MetadataLimits.MAX_ENCODED_BYTES + (4 << 20)];
    byte[] command = Json.encode(new ControllerState.MetadataCommand(delta, 0, null));
    byte[] response = Json.encode(new ControllerRpcs.MetadataUpdate(delta));

    assertThat(command.length).isLessThan(Replica.MAX_COMMAND_BYTES - 100);
    assertThat(response.length).isLessThan(Network.MAX_FRAME_BYTES - 100);
    assertThat(Json.decode(command, ControllerState.MetadataCommand.class).delta().length)
        .isEqualTo(delta.length);
    assertThat(Json.decode(response, ControllerRpcs.MetadataUpdate.class).delta().length)
        .isEqualTo(delta.length);
  }

  @Test
  void reportOfNodeThatLeadsAllBucketsArrivesInPagesThatFitIntoFrame() {
    List<ControllerRpcs.LeaderReport> leaders =
        IntStream.range(0, TableAdmin.MAX_TOTAL_BUCKET_COUNT)
            .mapToObj(MetadataSizeTest::createLeaderReport)
            .toList();
    var full = new ControllerRpcs.FullReport(null, leaders.reversed());

    var fetched =
        ReportPages.fetchReport(
            request -> {
              var page = ReportPages.selectPage(full, request);
              assertThat(Json.encode(page.leaders()).length)
                  .isLessThan(Network.MAX_FRAME_BYTES - (8 << 20));
              return CompletableFuture.completedFuture(page);
            });

    assertThat(fetched.join().leaders().equals(leaders)).isTrue();
  }

  private static ControllerRpcs.LeaderReport createLeaderReport(int index) {
    return new ControllerRpcs.LeaderReport(
        GroupIds.of(1_000_000 + index / 65_536, index % 65_536),
        100_000,
        List.of(1, 2, 3),
        List.of(1, 2, 3),
        1L << 33,
        ControllerRpcs.DropPhase.NONE,
        new BucketLoad(50L << 30, 100_000),
        /* serving= */ true);
  }

  private Schema createWidestSchema() {
    List<Column> columns =
        Stream.generate(() -> Column.parse(createName() + " INT"))
            .limit(Limits.MAX_COLUMN_COUNT)
            .toList();
    List<String> key = List.of(columns.getFirst().name());
    return new Schema(columns, key, key);
  }

  /** Returns a name of the greatest length that hardly compresses. */
  private String createName() {
    return new String(
        random.ints(Limits.MAX_NAME_LENGTH, 'a', 'z' + 1).toArray(), 0, Limits.MAX_NAME_LENGTH);
  }
}
