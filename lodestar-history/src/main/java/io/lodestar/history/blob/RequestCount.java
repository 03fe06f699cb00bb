package io.lodestar.history.blob;

/**
 * How many requests a node has sent to its S3 service. Each repetition counts.
 *
 * @param operation the name in S3's API, such as {@code PutObject}
 */
public record RequestCount(String operation, Outcome outcome, long count) {
  public enum Outcome {
    /** Includes the answer that an object does not exist. */
    OK,
    THROTTLED,
    /** Status 401 or 403. */
    DENIED,
    /** Any other status, or no response. */
    ERROR
  }
}
