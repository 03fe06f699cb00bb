package io.lodestar.history.blob;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.parquet.remote.RequestRefusedException;
import io.lodestar.parquet.remote.ThrottledException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** Deletes objects of an S3 bucket, and their versions if it keeps any. Thread-safe. */
final class S3Deleter {
  private static final Logger LOG = LoggerFactory.getLogger(S3Deleter.class);

  /** S3's limit for one request. */
  private static final int MAX_BATCH_SIZE = 1000;

  private final S3Client client;
  private final S3Requests requests;
  private final String bucket;

  /** Learned from a deletion, which unlike {@code GetBucketVersioning} needs no permission. */
  private final AtomicBoolean isVersioned = new AtomicBoolean();

  S3Deleter(S3Client client, S3Requests requests, String bucket) {
    this.client = client;
    this.requests = requests;
    this.bucket = bucket;
  }

  void deleteObjects(Iterable<String> keys) {
    for (List<String> batch : Iterables.partition(keys, MAX_BATCH_SIZE)) {
      DeleteObjectsResponse response =
          deleteBatch(
              batch.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList());
      if (response.deleted().stream().anyMatch(object -> Boolean.TRUE.equals(object.deleteMarker()))
          && !isVersioned.getAndSet(true)) {
        LOG.warn(
            "The bucket '{}' is versioned, so it keeps the files that compaction and retention delete; give it a lifecycle rule that expires noncurrent versions",
            bucket);
      }
    }
  }

  /**
   * Deletes all versions of the deleted objects below {@code prefix}, or logs that they remain. The
   * delete markers go last, because the removal of one makes the version below it current.
   */
  void deleteVersions(String prefix) {
    try {
      deleteListedVersions(
          prefix,
          page ->
              page.versions().stream()
                  .map(version -> identifyVersion(version.key(), version.versionId())));
      deleteListedVersions(
          prefix,
          page ->
              page.deleteMarkers().stream()
                  .map(marker -> identifyVersion(marker.key(), marker.versionId())));
    } catch (BlobRequestException e) {
      if (!(e.getCause() instanceof RequestRefusedException)) {
        throw e;
      }
      if (isVersioned.get()) {
        LOG.warn(
            "The data below s3://{}/{} remains, because the bucket is versioned and refuses to list or delete its versions; delete them yourself: {}",
            bucket,
            prefix,
            e.getMessage());
      }
    }
  }

  /** Lists the next page before it deletes a page, whose last version is the next one's cursor. */
  private void deleteListedVersions(
      String prefix, Function<ListObjectVersionsResponse, Stream<ObjectIdentifier>> selector) {
    var request = ListObjectVersionsRequest.builder().bucket(bucket).prefix(prefix);
    for (ListObjectVersionsResponse page = listVersions(request.build()); page != null; ) {
      List<ObjectIdentifier> versions = selector.apply(page).toList();
      page =
          Boolean.TRUE.equals(page.isTruncated())
              ? listVersions(
                  request
                      .keyMarker(page.nextKeyMarker())
                      .versionIdMarker(page.nextVersionIdMarker())
                      .build())
              : null;
      Iterables.partition(versions, MAX_BATCH_SIZE).forEach(this::deleteBatch);
    }
  }

  private ListObjectVersionsResponse listVersions(ListObjectVersionsRequest request) {
    return requests.sendRequest(
        "list the versions below s3://" + bucket + "/" + request.prefix(),
        () -> client.listObjectVersions(request));
  }

  /** S3 reports the failure of single objects in a response with status 200. */
  @CanIgnoreReturnValue
  private DeleteObjectsResponse deleteBatch(List<ObjectIdentifier> objects) {
    return requests.sendRequest(
        "delete objects of s3://" + bucket,
        () -> {
          DeleteObjectsResponse response =
              client.deleteObjects(
                  request -> request.bucket(bucket).delete(delete -> delete.objects(objects)));
          if (!response.errors().isEmpty()) {
            throw convertError(response.errors().getFirst());
          }
          return response;
        });
  }

  private static IOException convertError(S3Error error) {
    String message = error.key() + ": " + error.code() + " (" + error.message() + ")";
    return switch (String.valueOf(error.code())) {
      case "SlowDown" -> new ThrottledException(message);
      case "InternalError" -> new IOException(message);
      default -> new RequestRefusedException(message);
    };
  }

  private static ObjectIdentifier identifyVersion(String key, String versionId) {
    return ObjectIdentifier.builder().key(key).versionId(versionId).build();
  }
}
