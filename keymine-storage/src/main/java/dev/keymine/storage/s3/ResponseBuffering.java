package dev.keymine.storage.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Reads a page of a listing before the SDK parses it. The SDK does not retry a connection that is
 * cut while it parses, and takes a body without bytes for a last page without objects. Its HTTP
 * client also takes a header that is cut for a complete one.
 */
final class ResponseBuffering implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    checkHeader(context);
    if (!(context.request() instanceof ListObjectsV2Request)
        || !context.httpResponse().isSuccessful()) {
      return context.responseBody();
    }
    try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      byte[] page = body.readAllBytes();
      if (page.length == 0) {
        throw RetryableException.create("the listing has no content");
      }
      return Optional.of(new ByteArrayInputStream(page));
    } catch (IOException e) {
      throw RetryableException.create("the listing broke off: " + e.getMessage(), e);
    }
  }

  private static void checkHeader(Context.ModifyHttpResponse context) {
    SdkHttpResponse response = context.httpResponse();
    if (context.request() instanceof HeadObjectRequest
        && response.isSuccessful()
        && !(hasHeader(response, "Content-Length", "\\d+")
            && hasHeader(response, "ETag", "[^\"]+|.*\".*\""))) {
      throw RetryableException.create("the response lacks a complete Content-Length or ETag");
    }
  }

  private static boolean hasHeader(SdkHttpResponse response, String name, String valuePattern) {
    return response.firstMatchingHeader(name).orElse("").matches(valuePattern);
  }
}
