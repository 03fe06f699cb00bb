package io.lodestar.history.blob;

import com.google.common.collect.Iterables;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The objects of one S3 bucket. Iceberg's {@code S3FileIO} has retries of its own, drops the cause
 * of a failed deletion, and knows no versions.
 */
final class S3ObjectIO extends SimpleFileIO {
  private static final long serialVersionUID = 1L;

  private final transient S3Client client;
  private final transient S3Requests requests = new S3Requests();
  private final transient S3RequestCounter counter;
  private final transient S3Deleter deleter;
  private final String bucket;
  private final String locationPrefix;

  /** Takes ownership of {@code client}, which makes no retries and reports to {@code counter}. */
  S3ObjectIO(S3Client client, String bucket, S3RequestCounter counter) {
    this.client = client;
    this.bucket = bucket;
    this.counter = counter;
    deleter = new S3Deleter(client, requests, bucket);
    locationPrefix = "s3://" + bucket + "/";
  }

  List<RequestCount> listRequestCounts() {
    return counter.listCounts();
  }

  @Override
  long findLength(String location) {
    return requests.sendRequest(
        "look up " + location,
        () -> {
          try {
            return client
                .headObject(request -> request.bucket(bucket).key(getKey(location)))
                .contentLength();
          } catch (S3Exception e) {
            if (e.statusCode() == 404) {
              return MISSING;
            }
            throw e;
          }
        });
  }

  /** Unlike {@code GetBucketVersioning}, this needs only the permission to read. */
  boolean hasVersionId(String location) {
    return requests.sendRequest(
        "look up " + location,
        () ->
            client.headObject(request -> request.bucket(bucket).key(getKey(location))).versionId()
                != null);
  }

  @Override
  byte[] readObject(String location) {
    return download(location, null, InputStream::readAllBytes)
        .orElseThrow(() -> new UncheckedIOException(new FileNotFoundException(location)));
  }

  @Override
  int readAt(String location, long position, byte[] array, int offset, int length)
      throws IOException {
    int count =
        download(
                location,
                "bytes=" + position + "-" + (position + length - 1),
                body -> body.readNBytes(array, offset, length))
            .orElseThrow(() -> new FileNotFoundException(location));
    return count == 0 ? -1 : count;
  }

  @Override
  PositionOutputStream createObject(String location) {
    return new S3UploadStream(client, requests, bucket, getKey(location));
  }

  @Override
  public void deleteFile(String location) {
    deleteFiles(List.of(location));
  }

  @Override
  public void deleteFiles(Iterable<String> locations) {
    deleter.deleteObjects(Iterables.transform(locations, this::getKey));
  }

  /** A page can be empty although more follow. */
  @Override
  public Iterable<FileInfo> listPrefix(String prefix) {
    Iterable<ListObjectsV2Response> pages =
        () ->
            Stream.iterate(
                    listPage(prefix, null),
                    Objects::nonNull,
                    page ->
                        page.nextContinuationToken() == null
                                || page.nextContinuationToken().isEmpty()
                            ? null
                            : listPage(prefix, page.nextContinuationToken()))
                .iterator();
    return Iterables.transform(
        Iterables.concat(Iterables.transform(pages, ListObjectsV2Response::contents)),
        object -> new FileInfo(locationPrefix + object.key(), object.size(), 0));
  }

  @Override
  public void deletePrefix(String prefix) {
    deleteFiles(Iterables.transform(listPrefix(prefix), FileInfo::location));
    deleter.deleteVersions(getKey(prefix));
  }

  @Override
  public void close() {
    client.close();
  }

  private interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  /** Returns nothing if the object is missing. A body that breaks off is requested again. */
  private <T> Optional<T> download(String location, @Nullable String range, BodyReader<T> reader) {
    return requests.sendRequest(
        "read " + location,
        () -> {
          try (InputStream body =
              client.getObject(
                  request -> request.bucket(bucket).key(getKey(location)).range(range))) {
            return Optional.of(reader.readBody(body));
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          } catch (S3Exception e) {
            // The range starts at or after the object's end.
            if (e.statusCode() == 416) {
              return Optional.of(reader.readBody(InputStream.nullInputStream()));
            }
            throw e;
          }
        });
  }

  private ListObjectsV2Response listPage(String prefix, @Nullable String token) {
    return requests.sendRequest(
        "list " + prefix,
        () ->
            client.listObjectsV2(
                request -> request.bucket(bucket).prefix(getKey(prefix)).continuationToken(token)));
  }

  private String getKey(String location) {
    return location.substring(locationPrefix.length());
  }
}
