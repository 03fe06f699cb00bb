package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.EncryptionAlgorithm;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** Parses a footer's Thrift structure, with the objects of one row group in memory at a time. */
final class FooterContents extends Util.FileMetaDataConsumer {
  private final Map<String, String> entries = new HashMap<>();
  private final List<PackedChunks> chunksByGroup = new ArrayList<>();
  private final List<FileFooter.Group> groups = new ArrayList<>();
  private long rowCount;

  private FooterContents() {}

  static FooterContents parse(FooterInput input) throws IOException {
    var contents = new FooterContents();
    try {
      Util.readFileMetaData(input, contents, false, null, null, Integer.MAX_VALUE);
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
    return contents;
  }

  String getEntry(String key) {
    return requireNonNull(entries.get(key));
  }

  /** Returns the row groups, with the checksum of each chunk from {@code checksums}. */
  List<FileFooter.Group> finishGroups(ByteReader checksums) {
    chunksByGroup.forEach(chunks -> chunks.readChecksums(checksums));
    return groups;
  }

  @Override
  public void addRowGroup(RowGroup group) {
    var chunks = new PackedChunks(group);
    chunksByGroup.add(chunks);
    groups.add(new FileFooter.Group(rowCount, Math.toIntExact(group.getNum_rows()), chunks));
    rowCount += group.getNum_rows();
  }

  @Override
  public void addKeyValueMetaData(KeyValue entry) {
    entries.put(entry.getKey(), entry.getValue());
  }

  @Override
  public void setVersion(int version) {}

  @Override
  public void setSchema(List<SchemaElement> schema) {}

  @Override
  public void setNumRows(long numRows) {}

  @Override
  public void setCreatedBy(String createdBy) {}

  @Override
  public void setEncryptionAlgorithm(EncryptionAlgorithm algorithm) {}

  @Override
  public void setFooterSigningKeyMetadata(byte[] keyMetadata) {}
}
