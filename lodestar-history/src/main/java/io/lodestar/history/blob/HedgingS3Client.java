package io.lodestar.history.blob;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadBucketRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Request;

/**
 * Spreads requests over the endpoints of one S3 service, and hedges reads and small uploads. A
 * commit is a chain of such requests, and would otherwise wait a minute for one stalled connection.
 * Objects are immutable, so a duplicate upload changes nothing.
 */
final class HedgingS3Client extends DelegatingS3Client {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);
  private static final int MAX_HEDGED_UPLOAD_BYTES = 4 << 20;

  /** Each caller has its own threads, because a thread inherits the priority of its creator. */
  private static final ThreadLocal<Executor> CALLER_THREADS =
      ThreadLocal.withInitial(
          () ->
              new ThreadPoolExecutor(
                  0,
                  Integer.MAX_VALUE,
                  10,
                  TimeUnit.SECONDS,
                  new SynchronousQueue<>(),
                  Thread.ofPlatform().name("lodestar-s3").daemon().factory()));

  private static final Executor ATTEMPT_EXECUTOR = task -> CALLER_THREADS.get().execute(task);

  private final S3Client client;
  private final String bucket;
  private final List<S3EndpointProvider> providers;
  private final EndpointSelector endpoints;
  private final RequestHedger hedger;

  /** Takes ownership of {@code client}. Without {@code urls}, it uses that client's endpoint. */
  HedgingS3Client(S3Client client, String bucket, List<String> urls) {
    super(client);
    this.client = client;
    this.bucket = bucket;
    providers = urls.stream().map(HedgingS3Client::createProvider).toList();
    int endpointCount = Math.max(1, urls.size());
    endpoints =
        new EndpointSelector(
            endpointCount,
            ThreadLocalRandom.current().nextInt(endpointCount),
            HEDGE_DELAY,
            this::probeEndpoint,
            ATTEMPT_EXECUTOR,
            System::nanoTime);
    hedger =
        new RequestHedger(
            endpoints, HEDGE_DELAY, HedgingS3Client::isEndpointFailure, ATTEMPT_EXECUTOR);
  }

  EndpointSelector getEndpoints() {
    return endpoints;
  }

  /** A hedged attempt can outlive the call, so it gets a copy of the body. */
  @Override
  public PutObjectResponse putObject(PutObjectRequest request, RequestBody body) {
    if (body.optionalContentLength().orElse(Long.MAX_VALUE) > MAX_HEDGED_UPLOAD_BYTES) {
      return super.putObject(request, body);
    }
    RequestBody copy;
    try (InputStream content = body.contentStreamProvider().newStream()) {
      copy = RequestBody.fromBytes(content.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the content of " + request.key(), e);
    }
    return hedger.sendRequest(
        endpoint -> client.putObject(routeRequest(request, endpoint), copy), _ -> {});
  }

  /**
   * S3 sends status 200 before it knows the outcome. If the body then stays empty, the SDK returns
   * a response without fields.
   */
  @Override
  public CompleteMultipartUploadResponse completeMultipartUpload(
      CompleteMultipartUploadRequest request) {
    CompleteMultipartUploadResponse response = super.completeMultipartUpload(request);
    if (response.eTag() == null) {
      throw SdkClientException.create(
          "the multipart upload of "
              + request.key()
              + " was not confirmed: the response has no ETag");
    }
    return response;
  }

  /** A download is a stream, so only the wait for its headers is hedged. */
  @Override
  protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
    if (request instanceof GetObjectRequest
        || request instanceof HeadObjectRequest
        || request instanceof ListObjectsV2Request) {
      return hedger.sendRequest(
          endpoint -> operation.apply(routeRequest(request, endpoint)),
          response -> {
            if (response instanceof Abortable download) {
              download.abort();
            }
          });
    }
    return hedger.sendOnce(endpoint -> operation.apply(routeRequest(request, endpoint)));
  }

  @SuppressWarnings("unchecked") // A request's builder builds a request of the same type.
  private <T extends S3Request> T routeRequest(T request, int endpoint) {
    if (providers.size() <= 1) {
      return request;
    }
    AwsRequestOverrideConfiguration configuration =
        request
            .overrideConfiguration()
            .map(AwsRequestOverrideConfiguration::toBuilder)
            .orElseGet(AwsRequestOverrideConfiguration::builder)
            .endpointProvider(providers.get(endpoint))
            .build();
    return (T) request.toBuilder().overrideConfiguration(configuration).build();
  }

  private boolean probeEndpoint(int endpoint) {
    try {
      client.headBucket(routeRequest(HeadBucketRequest.builder().bucket(bucket).build(), endpoint));
      return true;
    } catch (RuntimeException e) {
      return !isEndpointFailure(e);
    }
  }

  private static S3EndpointProvider createProvider(String url) {
    S3EndpointProvider rules = S3EndpointProvider.defaultProvider();
    return parameters -> rules.resolveEndpoint(parameters.toBuilder().endpoint(url).build());
  }

  private static boolean isEndpointFailure(Throwable failure) {
    return failure instanceof SdkClientException
        || (failure instanceof SdkServiceException response && response.statusCode() >= 500);
  }
}
