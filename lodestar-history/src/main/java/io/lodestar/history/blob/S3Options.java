package io.lodestar.history.blob;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * How to reach an S3 service. An empty value selects the AWS SDK's default: Amazon's endpoint, and
 * the region and credentials of the environment.
 *
 * @param endpoint one URL, or the comma-separated URLs of the machines of one service
 */
public record S3Options(String endpoint, String region, String accessKey, String secretKey) {
  /** The region of a service that has an endpoint and no region. */
  public static final String DEFAULT_ENDPOINT_REGION = "us-east-1";

  public static final S3Options DEFAULT = new S3Options("", "", "", "");

  public S3Options {
    checkArgument(
        accessKey.isEmpty() == secretKey.isEmpty(),
        "the S3 access key and secret key must be set together");
    for (String url : splitUrls(endpoint)) {
      checkArgument(
          url.matches("https?://\\S+"),
          "invalid S3 endpoint '%s'; expected http://HOST[:PORT] or https://HOST[:PORT]",
          url);
    }
  }

  /** Returns the URLs in {@code endpoint}, none if it is empty. */
  public static List<String> splitUrls(String endpoint) {
    return endpoint.isEmpty() ? List.of() : Splitter.on(',').trimResults().splitToList(endpoint);
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "S3Options[endpoint=" + endpoint + ", region=" + region + "]";
  }
}
