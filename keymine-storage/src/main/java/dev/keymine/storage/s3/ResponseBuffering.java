package dev.keymine.storage.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Reads a page of a listing before the SDK parses it. The SDK does not retry a connection that is
 * cut while it parses, and takes a body without bytes for a last page without objects.
 */
final class ResponseBuffering implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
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
}
