package io.lodestar.history.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.TableMetadataParser;

/**
 * Reads Iceberg's objects back. Not all have checksums, so they are compared with what they were
 * derived from. Methods block, and throw {@link MalformedDataException} for a damaged object.
 */
public record IcebergVerifier(TableStore store) {
  /** A data file of a manifest, by its name in a range index. */
  public record ListedFile(String name, long length, long sequence, List<Number> partition) {}

  private interface Parser<T> {
    T parse(byte[] bytes) throws IOException;
  }

  private static final Pattern LOCATION_SYNTAX = Pattern.compile(".*/([-0-9a-f]{36})/(\\w+/[^/]+)");

  public List<ListedFile> listFiles(Manifest manifest) {
    return readEntries(manifest).stream()
        .map(
            entry ->
                new ListedFile(entry.name(), entry.length(), entry.sequence(), entry.partition()))
        .toList();
  }

  /** Returns whether {@code manifest} names a file outside the store's current location. */
  boolean hasOtherLocation(Manifest manifest) {
    return readRecords(
            manifest.name(),
            entry -> {
              String location =
                  ((GenericRecord) entry.get("data_file")).get("file_path").toString();
              return location.equals(store.getLocation(parseName(location)));
            })
        .contains(false);
  }

  public void verifyChangelogManifest(Manifest manifest, List<ChangelogFile> files) {
    checkContent(
        manifest.name(), readEntries(manifest), Lists.transform(files, IcebergWriter::createEntry));
  }

  public void verifyBaseManifest(Manifest manifest, TableKind kind, List<Base> bases) {
    checkContent(manifest.name(), readEntries(manifest), IcebergWriter.createEntries(kind, bases));
  }

  /** Verifies {@code name}, the manifest list of the newest snapshot of a table of {@code head}. */
  public void verifyManifestList(String name, TableKind kind, Head head) {
    checkContent(
        name,
        readRecords(
            name,
            entry ->
                Map.entry(
                    parseName(entry.get("manifest_path")), (Long) entry.get("manifest_length"))),
        Lists.transform(
            kind.getManifests(head), manifest -> Map.entry(manifest.name(), manifest.length())));
  }

  public void verifyMetadataFile(String name) {
    parseObject(
        name, bytes -> TableMetadataParser.fromJson(new String(bytes, StandardCharsets.UTF_8)));
  }

  private <T> void checkContent(String name, List<T> entries, List<T> expectedEntries) {
    if (!HashMultiset.create(entries).equals(HashMultiset.create(expectedEntries))) {
      throw new MalformedDataException(
          store.getLocation(name) + " is damaged: its entries differ from the commit's");
    }
  }

  private List<IcebergWriter.Entry> readEntries(Manifest manifest) {
    return readRecords(
        manifest.name(),
        entry -> {
          var file = (GenericRecord) entry.get("data_file");
          var partition = (GenericRecord) file.get("partition");
          return new IcebergWriter.Entry(
              parseName(file.get("file_path")),
              (Long) file.get("file_size_in_bytes"),
              (Long) file.get("record_count"),
              Objects.requireNonNullElse((Long) entry.get("sequence_number"), manifest.sequence()),
              partition.getSchema().getFields().stream()
                  .map(field -> (Number) partition.get(field.pos()))
                  .toList(),
              parseBounds(file.get("lower_bounds")),
              parseBounds(file.get("upper_bounds")));
        });
  }

  private static Map<Integer, ByteBuffer> parseBounds(Object pairs) {
    return ((List<?>) pairs)
        .stream()
            .map(GenericRecord.class::cast)
            .collect(
                Collectors.toMap(
                    pair -> (Integer) pair.get("key"), pair -> (ByteBuffer) pair.get("value")));
  }

  /** Ignores the store's root, which may have moved. */
  private String parseName(Object location) {
    Matcher parts = LOCATION_SYNTAX.matcher(location.toString());
    checkArgument(parts.matches(), "invalid location %s", location);
    return store.getDirectory().endsWith(parts.group(1))
        ? parts.group(2)
        : ObjectNames.getBorrowedName(UUID.fromString(parts.group(1)), parts.group(2));
  }

  private <T> List<T> readRecords(String name, Function<GenericRecord, T> converter) {
    return parseObject(
        name,
        bytes -> {
          AvroChecksums.verifyChecksum(bytes);
          try (var records =
              new DataFileStream<GenericRecord>(
                  new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
            return Streams.stream(records.iterator()).map(converter).toList();
          }
        });
  }

  @CanIgnoreReturnValue
  private <T> T parseObject(String name, Parser<T> parser) {
    byte[] bytes = store.getBlobStore().read(store.getBlobName(name));
    try {
      return parser.parse(bytes);
    } catch (IOException | RuntimeException e) {
      throw new MalformedDataException(
          store.getLocation(name) + " is damaged: " + e.getMessage(), e);
    }
  }
}
