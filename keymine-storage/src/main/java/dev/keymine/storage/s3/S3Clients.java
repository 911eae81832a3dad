package dev.keymine.storage.s3;

import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * One client for each endpoint, with the SDK's usual credentials, and the errors of their calls.
 */
final class S3Clients {
  /** With the delays below, a request outlasts throttling or a restart for about 25 s. */
  private static final int MAX_ATTEMPT_COUNT = 12;

  /**
   * Bounds all attempts together, of which each may wait 30 s for a silent server. It does not
   * cover the body of an object.
   */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(5);
  static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelayHalfJitter(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
  static final String CHANGED_OBJECT = "the object has changed since it was listed";

  private static final int PRECONDITION_FAILED = 412;

  /** By endpoint; the empty string is the default. */
  private static final Map<String, S3Client> CLIENTS = new ConcurrentHashMap<>();

  /** By endpoint and bucket. */
  private static final Map<List<String>, BucketHealth> HEALTH_BY_BUCKET = new ConcurrentHashMap<>();

  private S3Clients() {}

  /**
   * Runs {@code request} on the client of {@code endpoint}.
   *
   * @param path names the object in the {@code SHARD_UNAVAILABLE} that any failure becomes
   */
  static <T> T call(@Nullable String endpoint, String path, Function<S3Client, T> request) {
    String clientKey = Objects.requireNonNullElse(endpoint, "");
    BucketHealth health =
        HEALTH_BY_BUCKET.computeIfAbsent(
            List.of(clientKey, S3Path.parse(path).bucket()),
            _ -> new BucketHealth(System::nanoTime));
    String cause = health.findOutageCause();
    if (cause == null) {
      long startNanos = System.nanoTime();
      try {
        T response = request.apply(CLIENTS.computeIfAbsent(clientKey, S3Clients::createClient));
        health.recordSuccess();
        return response;
      } catch (SdkException | UncheckedIOException e) {
        // Without the exception: the body of a response can quote the access key and the session
        // token.
        cause = describeFailure(e);
        if (!(e instanceof AbortedException)) {
          health.recordFailure(startNanos, cause);
        }
      }
    } else {
      cause = "a request to this bucket has just failed, so retry in a few seconds: " + cause;
    }
    throw InputErrors.createUnavailable(path, new IOException(cause));
  }

  private static String describeFailure(RuntimeException failure) {
    if (!(failure instanceof AwsServiceException response)) {
      return String.valueOf(failure.getMessage()).startsWith("Unable to load credentials")
          ? "no AWS credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_PROFILE or a role for the process that reads"
          : String.valueOf(failure.getMessage());
    }
    if (response.statusCode() == PRECONDITION_FAILED) {
      return CHANGED_OBJECT;
    }
    String code = response.awsErrorDetails().errorCode();
    return "S3 answered " + response.statusCode() + (code == null ? "" : " " + code);
  }

  private static S3Client createClient(String endpoint) {

    S3ClientBuilder builder =
        S3Client.builder()
            .httpClient(new StatusLineCheckingClient(UrlConnectionHttpClient.create()))
            .overrideConfiguration(configuration ->
                configuration
                    .apiCallTimeout(REQUEST_TIMEOUT)
                    .addExecutionInterceptor(new ResponseBuffering())
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(MAX_ATTEMPT_COUNT)
                            .backoffStrategy(BACKOFF)
                            .throttlingBackoffStrategy(BACKOFF)
                            // A body without a length that is cut shows only as malformed XML.
                            .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                            // A header that is cut inside Last-Modified.
                            .retryOnExceptionOrCauseInstanceOf(DateTimeParseException.class)
                            .circuitBreakerEnabled(false)
                            .build()));
    if (!endpoint.isEmpty()) {
      builder.endpointOverride(URI.create(endpoint));
    }
    boolean isAws =
        endpoint.isEmpty()
            && System.getenv("AWS_ENDPOINT_URL_S3") == null
            && System.getenv("AWS_ENDPOINT_URL") == null;
    // AWS redirects to the bucket's region, and most other stores accept any.
    AwsRegionProvider regions =
        new AwsRegionProviderChain(
            new SystemSettingsRegionProvider(),
            new AwsProfileRegionProvider(),
            () -> Region.US_EAST_1);
    return builder
        .region(regions.getRegion())
        .crossRegionAccessEnabled(isAws)
        .forcePathStyle(!isAws)
        .build();
  }
}
