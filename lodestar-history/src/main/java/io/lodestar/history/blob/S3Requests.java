package io.lodestar.history.blob;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.parquet.remote.RequestPacer;
import io.lodestar.parquet.remote.RequestRefusedException;
import io.lodestar.parquet.remote.ThrottledException;
import java.io.IOException;
import java.util.Set;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;

/** Sends a node's calls of the AWS SDK through one {@link RequestPacer}. Thread-safe. */
final class S3Requests {
  /** A node's commits and plans must get their turn beside dozens of readers, each of weight 1. */
  private static final int PACER_WEIGHT = 8;

  /** These can come with status 200 or 400. */
  private static final Set<String> TRANSIENT_CODES = Set.of("InternalError", "RequestTimeout");

  private static final int NOT_IMPLEMENTED = 501;

  private final RequestPacer pacer =
      new RequestPacer(PACER_WEIGHT, RequestPacer.DEFAULT_THROTTLING_TIMEOUT);

  /**
   * Returns the result of the idempotent {@code call}, or throws {@link BlobRequestException}.
   *
   * @param action completes the message "cannot ..."
   */
  @CanIgnoreReturnValue
  <T> T sendRequest(String action, RequestPacer.Attempt<T> call) {
    try {
      return pacer.sendRequest(
          () -> {
            try {
              return call.send();
            } catch (SdkException e) {
              throw convertFailure(e);
            }
          });
    } catch (IOException e) {
      throw new BlobRequestException(action, e);
    }
  }

  /** The response to a HEAD request has no error code, so the status decides too. */
  static boolean isThrottling(Throwable failure) {
    return failure instanceof SdkServiceException e
        && (ThrottledException.isThrottlingStatus(e.statusCode()) || e.isThrottlingException());
  }

  private static IOException convertFailure(SdkException failure) {
    if (!(failure instanceof AwsServiceException response)) {
      return new IOException(failure.getMessage(), failure);
    }
    String code =
        response.awsErrorDetails() == null ? null : response.awsErrorDetails().errorCode();
    String message = String.valueOf(response.getMessage());
    if (isThrottling(response)) {
      return new ThrottledException(message);
    }
    // The SDK corrects its clock from such a response.
    if ((response.statusCode() >= 500 && response.statusCode() != NOT_IMPLEMENTED)
        || response.isClockSkewException()
        || (code != null && TRANSIENT_CODES.contains(code))) {
      return new IOException(message, response);
    }
    var refusal =
        new RequestRefusedException(
            response.statusCode() == 401 || response.statusCode() == 403
                ? "the blob store denied access; check the node's S3 credentials and the bucket's policy: "
                    + message
                : message);
    refusal.initCause(response);
    return refusal;
  }
}
