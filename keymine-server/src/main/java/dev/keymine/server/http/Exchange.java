package dev.keymine.server.http;

import dev.keymine.api.cluster.User;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.input.ProxyInputStream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * A routed request and its response.
 *
 * @param user null on a public route, and in a replay for a token that has ended
 */
record Exchange(
    Request request,
    Response response,
    @Nullable User user,
    String pathVariable,
    QueryParameters query) {
  static final int MAX_BODY_BYTES = 4 << 20;
  static final String JSON_TYPE = "application/json";

  private static final int MAX_SMALL_BODY_BYTES = 16 << 10;
  private static final String FILE_ATTRIBUTE = "keymine.file";

  /** Serializes the parsing of large bodies, whose objects take up to 30 times their size. */
  private static final Object LARGE_BODY_LOCK = new Object();

  /** Writes a response body, and does not close {@code output}. */
  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  /** Counts all bytes, and keeps them only while they are few. */
  private static final class MeasuringBuffer extends ByteArrayOutputStream {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    long totalBytes;

    @Override
    public synchronized void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] data, int offset, int length) {
      totalBytes += length;
      if (totalBytes <= MAX_KEPT_BYTES) {
        super.write(data, offset, length);
      }
    }
  }

  User getCaller() {
    if (user == null) {
      throw new KeymineException(ErrorCode.UNAUTHENTICATED, "The token is unknown or revoked");
    }
    return user;
  }

  /** Returns true also for a body of unknown length. */
  boolean mayHaveLargeBody() {
    return request.getLength() > MAX_SMALL_BODY_BYTES
        || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
  }

  /** Returns a body of any size. After an error response, the rest of it is read and discarded. */
  InputStream openFile() {
    request.setAttribute(FILE_ATTRIBUTE, true);
    return openBody();
  }

  static boolean hasOpenedFile(Request request) {
    return request.getAttribute(FILE_ATTRIBUTE) != null;
  }

  /** Its reads throw {@code UNAVAILABLE} if the connection is cut or stalls. */
  private InputStream openBody() {
    return new ProxyInputStream(Content.Source.asInputStream(request)) {
      @Override
      protected void handleIOException(IOException failure) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE, "The request body is incomplete; retry", failure);
      }
    };
  }

  /**
   * Returns whether the client has closed the connection, after the body has been read. Jetty
   * itself reads nothing between the end of a request and its response.
   */
  boolean hasClientDisconnected() {
    // The probe may consume a byte of a pipelined request.
    response.getHeaders().put(HttpHeader.CONNECTION, "close");
    try {
      return request
              .getConnectionMetaData()
              .getConnection()
              .getEndPoint()
              .fill(BufferUtil.allocate(1))
          < 0;
    } catch (IOException _) {
      return true;
    }
  }

  JsonObject readBody() throws IOException {
    if (request.getLength() <= MAX_BODY_BYTES) {
      byte[] body = openBody().readNBytes(MAX_BODY_BYTES + 1);
      if (body.length <= MAX_BODY_BYTES) {
        return parseBody(body);
      }
    }
    throw new HttpException(
        HttpStatus.PAYLOAD_TOO_LARGE_413,
        ErrorCode.LIMIT_EXCEEDED,
        "The request body exceeds the limit of " + MAX_BODY_BYTES + " bytes");
  }

  static JsonObject parseBody(byte[] body) {
    if (body.length <= MAX_SMALL_BODY_BYTES) {
      return JsonObject.parse(body);
    }
    synchronized (LARGE_BODY_LOCK) {
      return JsonObject.parse(body);
    }
  }

  /** A large body is formatted twice, since a list may be as large as the replicated state. */
  void sendJson(JsonObject body) throws IOException {
    MeasuringBuffer buffer = new MeasuringBuffer();
    body.writeTo(buffer);
    if (buffer.totalBytes == buffer.size()) {
      sendBytes(response, JSON_TYPE, buffer.toByteArray());
    } else {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, JSON_TYPE);
      response.getHeaders().put(HttpHeader.CONTENT_LENGTH, buffer.totalBytes);
      body.writeTo(new BufferedOutputStream(Content.Sink.asOutputStream(response), 1 << 16));
    }
  }

  /** Sends {@code {name: [elements]}}. */
  <T> void sendList(String name, List<T> elements, Function<T, JsonObject> encoder)
      throws IOException {
    sendJson(new JsonObject().set(name, elements.stream().map(encoder).toList()));
  }

  void sendNoContent() {
    response.setStatus(HttpStatus.NO_CONTENT_204);
  }

  /**
   * Streams a body of unknown length. If {@code writer} fails, the final chunk is never sent, so
   * that every HTTP client detects the truncation.
   */
  void sendStream(String contentType, BodyWriter writer) throws IOException {
    if (request.getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_1_1) {
      throw new HttpException(
          HttpStatus.UPGRADE_REQUIRED_426,
          ErrorCode.INVALID_ARGUMENT,
          "Use HTTP/1.1: HTTP/1.0 cannot signal a truncated response");
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    // Otherwise the response to "Connection: close" is delimited by the end of the connection.
    response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
    writer.writeBody(Content.Sink.asOutputStream(response));
  }

  static void sendBytes(Response response, String contentType, byte[] body) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.length);
    Content.Sink.write(response, true, ByteBuffer.wrap(body));
  }
}
