package io.lodestar.server.bucket;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import java.util.List;

/** The changes that the log has made to the table's initial schema. */
final class SchemaLog implements BucketStateModule {
  /** By their stored form. All replicas of a table share one list, which can take 250 KiB. */
  private static final LoadingCache<String, List<SchemaChange>> CHANGE_LISTS =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(SchemaChange::parseList));

  private List<SchemaChange> changes = List.of();

  int getVersion(TableInfo table) {
    return table.initialColumnCount() + changes.size();
  }

  /** See {@link Changelog#getLoggedSchema}. {@code table} has all logged changes. */
  Schema getLoggedSchema(TableInfo table) {
    Schema schema = table.schema();
    return schema.isWidenedAfter(getVersion(table))
        ? schema.getPrefix(Math.max(getVersion(table), schema.getUnalteredVersion()))
        : schema;
  }

  /** Returns {@code table} with the logged changes that it lacks. */
  TableInfo updateTable(TableInfo table) {
    Schema schema = table.schema();
    if (getVersion(table) <= schema.getVersion()) {
      return table;
    }
    // The log of a table from before release 0.3.0 also has its first columns.
    int version = table.initialColumnCount() > 0 ? table.initialColumnCount() : schema.getVersion();
    return table.withSchema(
        schema
            .getPrefix(version)
            .withChanges(changes.subList(version - table.initialColumnCount(), changes.size())));
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.SCHEMA};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    changes = parseChanges(input.readString());
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeString(SchemaChange.formatList(changes));
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    changes = parseChanges(input.readString());
  }

  private static List<SchemaChange> parseChanges(String text) {
    return text.isEmpty() ? List.of() : CHANGE_LISTS.getUnchecked(text);
  }
}
