package io.lodestar.check.load;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.check.endpoint.ClientCredentials;
import io.lodestar.check.endpoint.HttpApiEndpoint;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Creates tables during the faults, and checks that no node denies one, and that a refused creation
 * or an acknowledged drop leaves none. Not thread-safe.
 */
final class TableProbe implements AutoCloseable {

  private final Lodestar client;
  private final RecordingClient recordingClient;
  private final List<String> httpAddresses;
  private final String namePrefix;
  private final int replicaCount;
  private final Set<String> absentNames = new HashSet<>();
  private long tableCount;

  TableProbe(
      RecordingClient recordingClient,
      String servers,
      List<String> httpAddresses,
      String namePrefix,
      int replicaCount) {
    client = Lodestar.connectToCluster(ClientCredentials.createConfig(servers));
    this.recordingClient = recordingClient;
    this.httpAddresses = httpAddresses;
    this.namePrefix = namePrefix;
    this.replicaCount = replicaCount;
  }

  /** Creates a table, writes a row, looks it up through each node, and drops the table. */
  void probeNextTable() {
    String name = namePrefix + "_" + ++tableCount;
    createTable(name);
    Row row = Row.of("owner", 0L).withValue("item", 0L).withValue("write_id", tableCount);
    client.openTable(name).write(Write.upsert(row));
    for (String address : httpAddresses) {
      recordingClient.tryRequest("new table lookup", () -> checkRow(address, name));
    }
    client.getAdmin().dropAndPurgeTable(name);
    absentNames.add(name);
  }

  void checkAbsentTables() {
    List<String> names =
        client.getAdmin().listTables().stream()
            .map(TableInfo::name)
            .filter(absentNames::contains)
            .toList();
    // The caller repeats a failed check, which must not report these again.
    names.forEach(absentNames::remove);
    checkState(names.isEmpty(), "tables %s exist after a drop or a refused creation", names);
  }

  @Override
  public void close() {
    client.close();
  }

  private void createTable(String name) {
    try {
      client
          .getAdmin()
          .createTable(
              TableSpec.of(name, ItemRows.PLAIN_SCHEMA)
                  .withBucketCount(1)
                  .withReplicaCount(replicaCount));
    } catch (LodestarException e) {
      if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        absentNames.add(name);
      }
      // Fewer than replicaCount nodes may be running.
      throw e.getCode() == ErrorCode.FAILED_PRECONDITION
          ? new UnavailableException(String.valueOf(e.getMessage()))
          : e;
    }
  }

  private void checkRow(String httpAddress, String tableName) {
    try (var http = new HttpApiEndpoint(List.of(httpAddress), tableName, ItemRows.PLAIN_SCHEMA)) {
      var row = http.submitLookup(new Key(0, 0)).join();
      checkState(
          row.isPresent() && row.get().item().writeId() == tableCount,
          "%s returned %s for the acknowledged row of table %s",
          httpAddress,
          row,
          tableName);
    }
  }
}
