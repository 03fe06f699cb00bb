package io.lodestar.history.blob;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.parquet.remote.RequestPacer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/**
 * Uploads an object from memory, one part at a time. Iceberg's stream stages its parts in files,
 * which exposes rows on the local disk and needs free space just when tiering has to free some.
 */
final class S3UploadStream extends PositionOutputStream {
  /** S3 takes at most 10,000 parts, all but the last of at least 5 MiB. */
  static final int PART_BYTES = 10 << 20;

  private final S3Client client;
  private final S3Requests requests;
  private final String bucket;
  private final String key;
  private final List<CompletedPart> parts = new ArrayList<>();
  private byte[] buffer = new byte[0];
  private int bufferedLength;
  private long position;
  private @Nullable String uploadId;
  private @Nullable RuntimeException failure;
  private boolean closed;

  S3UploadStream(S3Client client, S3Requests requests, String bucket, String key) {
    this.requests = requests;
    this.client = client;
    this.bucket = bucket;
    this.key = key;
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] array, int offset, int length) throws IOException {
    checkNotFailed();
    if (closed) {
      throw new IOException("the upload of " + key + " is closed");
    }
    for (int end = offset + length; offset < end; ) {
      if (bufferedLength == PART_BYTES) {
        try {
          uploadPart();
        } catch (RuntimeException e) {
          throw abortUpload(e);
        }
      }
      int count = Math.min(end - offset, PART_BYTES - bufferedLength);
      if (buffer.length < bufferedLength + count) {
        buffer = Arrays.copyOf(buffer, Math.min(PART_BYTES, 2 * bufferedLength + count));
      }
      System.arraycopy(array, offset, buffer, bufferedLength, count);
      bufferedLength += count;
      position += count;
      offset += count;
    }
  }

  /** Creates the object, or throws if any request of the upload has failed. */
  @Override
  public void close() throws IOException {
    checkNotFailed();
    if (!closed) {
      closed = true;
      try {
        completeUpload();
      } catch (RuntimeException e) {
        throw abortUpload(e);
      }
      buffer = new byte[0];
    }
  }

  private void checkNotFailed() throws IOException {
    if (failure != null) {
      throw new IOException("the upload of " + key + " has failed: " + failure.getMessage());
    }
  }

  private void uploadPart() {
    if (uploadId == null) {
      uploadId =
          sendRequest(
                  () -> client.createMultipartUpload(request -> request.bucket(bucket).key(key)))
              .uploadId();
    }
    int partNumber = parts.size() + 1;
    String digest = computeDigest();
    String entityTag =
        sendRequest(
                () ->
                    client.uploadPart(
                        request ->
                            request
                                .bucket(bucket)
                                .key(key)
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(digest),
                        createBody()))
            .eTag();
    parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
    bufferedLength = 0;
  }

  private void completeUpload() {
    if (uploadId == null) {
      String digest = computeDigest();
      sendRequest(
          () ->
              client.putObject(
                  request -> request.bucket(bucket).key(key).contentMD5(digest), createBody()));
      return;
    }
    uploadPart();
    sendRequest(
        () ->
            client.completeMultipartUpload(
                request ->
                    request
                        .bucket(bucket)
                        .key(key)
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))));
  }

  /** Returns {@code cause}. */
  private RuntimeException abortUpload(RuntimeException cause) {
    failure = cause;
    if (uploadId != null) {
      try {
        sendRequest(
            () ->
                client.abortMultipartUpload(
                    request -> request.bucket(bucket).key(key).uploadId(uploadId)));
      } catch (RuntimeException e) {
        cause.addSuppressed(e);
      }
    }
    return cause;
  }

  @CanIgnoreReturnValue
  private <T> T sendRequest(RequestPacer.Attempt<T> call) {
    return requests.sendRequest("write s3://" + bucket + "/" + key, call);
  }

  @SuppressWarnings("deprecation") // S3 asks for MD5.
  private String computeDigest() {
    return Base64.getEncoder()
        .encodeToString(Hashing.md5().hashBytes(buffer, 0, bufferedLength).asBytes());
  }

  private RequestBody createBody() {
    return RequestBody.fromContentProvider(
        this::openBuffer, bufferedLength, "application/octet-stream");
  }

  private ByteArrayInputStream openBuffer() {
    return new ByteArrayInputStream(buffer, 0, bufferedLength);
  }
}
