package io.lodestar.history.blob;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.parquet.RangeSource;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;
import software.amazon.awssdk.services.s3.presigner.model.PresignedGetObjectRequest;

/** Connects a {@link BlobStore} to an S3-compatible service. */
final class S3BlobStores {
  /** The Iceberg library of an outside engine ends a key at {@code ?} or {@code #}. */
  private static final Pattern LOCATION_SYNTAX = Pattern.compile("s3://([^/?#]+)/?([^?#]*)");

  private static final Duration MAX_SIGNATURE_LIFETIME = Duration.ofDays(7);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);

  private static final int MAX_CONNECTION_COUNT = 150;

  /** Leaves most connections to uploads, metadata and hedged requests. */
  private static final int READ_THREAD_COUNT = 16;

  /** A {@code Date} header has whole seconds, and takes time to arrive. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

  /** {@code presigners} has one element for each index of {@code endpoints}. */
  private record PresigningSigner(
      List<S3Presigner> presigners,
      EndpointSelector endpoints,
      S3Clock clock,
      AwsCredentialsProvider credentials,
      Region region)
      implements BlobStore.Signer {
    @Override
    public String signLocation(String location, Duration lifetime) {
      Matcher parts = parseLocation(location);
      Duration signatureLifetime = Comparators.min(lifetime, MAX_SIGNATURE_LIFETIME);
      PresignedGetObjectRequest presigned =
          presigners
              .get(endpoints.selectForClient())
              .presignGetObject(
                  request ->
                      request
                          .signatureDuration(signatureLifetime)
                          .getObjectRequest(
                              object -> object.bucket(parts.group(1)).key(parts.group(2))));
      Instant serviceTime = clock.readTime();
      return Duration.between(serviceTime, Instant.now()).abs().compareTo(CLOCK_TOLERANCE) <= 0
          ? presigned.url().toString()
          : replaceSignature(presigned.httpRequest(), serviceTime, signatureLifetime);
    }

    /** {@link S3Presigner} signs only with the local wall clock. */
    private String replaceSignature(SdkHttpRequest presigned, Instant time, Duration lifetime) {
      return AwsV4HttpSigner.create()
          .sign(
              request ->
                  request
                      .identity(credentials.resolveCredentials())
                      .request(presigned.toBuilder().clearQueryParameters().clearHeaders().build())
                      .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, S3Client.SERVICE_NAME)
                      .putProperty(AwsV4HttpSigner.REGION_NAME, region.id())
                      .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                      .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                      .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                      .putProperty(AwsV4HttpSigner.AUTH_LOCATION, AuthLocation.QUERY_STRING)
                      .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, lifetime)
                      .putProperty(
                          AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC)))
          .request()
          .getUri()
          .toString();
    }

    @Override
    public void close() {
      presigners.forEach(S3Presigner::close);
    }
  }

  private S3BlobStores() {}

  static BlobStore open(String location, S3Options options) {
    String bucket = parseLocation(location).group(1);
    AwsCredentialsProvider credentials =
        options.accessKey().isEmpty()
            ? DefaultCredentialsProvider.builder().build()
            : StaticCredentialsProvider.create(
                AwsBasicCredentials.create(options.accessKey(), options.secretKey()));
    Region region = resolveRegion(options);
    List<String> urls = S3Options.splitUrls(options.endpoint());
    S3Configuration configuration =
        S3Configuration.builder()
            .pathStyleAccessEnabled(!urls.isEmpty())
            .chunkedEncodingEnabled(false)
            .build();
    var clock = new S3Clock();
    var counter = new S3RequestCounter();
    // S3Requests repeats requests.
    // Many S3-compatible services know only Content-MD5, not the SDK's newer checksums.
    S3ClientBuilder clientBuilder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .region(region)
            .serviceConfiguration(configuration)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                overrides ->
                    overrides
                        .addExecutionInterceptor(clock)
                        .addExecutionInterceptor(counter)
                        .retryStrategy(AwsRetryStrategy.doNotRetry()))
            .addPlugin(LegacyMd5Plugin.create())
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTION_COUNT)
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(SOCKET_TIMEOUT));
    S3Presigner.Builder presignerBuilder =
        S3Presigner.builder()
            .credentialsProvider(credentials)
            .region(region)
            .serviceConfiguration(configuration);
    List<S3Presigner> presigners = new ArrayList<>();
    for (String url : urls) {
      presigners.add(presignerBuilder.endpointOverride(URI.create(url)).build());
    }
    if (urls.isEmpty()) {
      presigners.add(presignerBuilder.build());
    } else {
      clientBuilder.endpointOverride(URI.create(urls.getFirst()));
    }
    var client = new HedgingS3Client(clientBuilder.build(), bucket, urls);
    return new BlobStore(
        new S3ObjectIO(client, bucket, counter),
        location,
        new PresigningSigner(presigners, client.getEndpoints(), clock, credentials, region),
        RangeSource.newReadExecutor(READ_THREAD_COUNT),
        RangeSource.newReadExecutor(BlobStore.MAX_CONCURRENT_CALL_COUNT));
  }

  private static Region resolveRegion(S3Options options) {
    if (!options.region().isEmpty()) {
      return Region.of(options.region());
    }
    return options.endpoint().isEmpty()
        ? new DefaultAwsRegionProviderChain().getRegion()
        : Region.of(S3Options.DEFAULT_ENDPOINT_REGION);
  }

  @CanIgnoreReturnValue
  private static Matcher parseLocation(String location) {
    Matcher parts = LOCATION_SYNTAX.matcher(location);
    checkArgument(
        parts.matches(),
        "invalid blob location '%s'; expected s3://BUCKET/PREFIX, without '?' or '#'",
        location);
    return parts;
  }
}
