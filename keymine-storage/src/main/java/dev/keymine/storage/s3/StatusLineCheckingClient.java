package dev.keymine.storage.s3;

import java.io.IOException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;

/** Turns a response that is cut in its status line into an error that the SDK retries. */
record StatusLineCheckingClient(SdkHttpClient client) implements SdkHttpClient {
  private static final String MESSAGE = "the response broke off in its status line";

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest prepared = client.prepareRequest(request);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        HttpExecuteResponse response;
        try {
          response = prepared.call();
        } catch (IllegalArgumentException e) {
          // HttpURLConnection gives the status -1, which the SDK's response builder refuses.
          throw new IOException(MESSAGE, e);
        }
        if (response.httpResponse().statusCode() < HttpStatusCode.CONTINUE) {
          prepared.abort();
          throw new IOException(MESSAGE);
        }
        return response;
      }

      @Override
      public void abort() {
        prepared.abort();
      }
    };
  }

  @Override
  public String clientName() {
    return client.clientName();
  }

  @Override
  public void close() {
    client.close();
  }
}
