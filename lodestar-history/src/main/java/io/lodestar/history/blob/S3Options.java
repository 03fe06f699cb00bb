package io.lodestar.history.blob;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How to reach an S3 service. An empty value selects the AWS SDK's default: Amazon's endpoint, and
 * the region and credentials of the environment.
 */
public record S3Options(String endpoint, String region, String accessKey, String secretKey) {
  public static final S3Options DEFAULT = new S3Options("", "", "", "");

  public S3Options {
    checkArgument(
        accessKey.isEmpty() == secretKey.isEmpty(),
        "the S3 access key and secret key must be set together");
    checkArgument(
        endpoint.isEmpty() || endpoint.matches("https?://.+"),
        "invalid S3 endpoint '%s'; expected http://HOST[:PORT] or https://HOST[:PORT]",
        endpoint);
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "S3Options[endpoint=" + endpoint + ", region=" + region + "]";
  }
}
