package dev.keymine.storage.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.FileReference;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts one response of a mock at each of its offsets. */
class CutResponseTest {
  private static final String BODY = "0123456789";
  private static final String HEADER =
      String.join(
          "\r\n",
          "HTTP/1.1 200 OK",
          "Connection: close",
          "Content-Length: 10",
          "Last-Modified: Sat, 09 Jan 2027 05:00:00 GMT",
          "ETag: \"etag\"",
          "\r\n");
  private static final FileReference FILE = new FileReference("s3://bucket/key", 10, "\"etag\"");

  private final AtomicInteger nextResponseLimit = new AtomicInteger(Integer.MAX_VALUE);
  private ServerSocket server;
  private S3Store store;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    store = new S3Store("http://127.0.0.1:" + server.getLocalPort(), new SharedDisk(directory));
    Thread.ofPlatform().daemon().start(this::serveRequests);
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void retriesAHeadRequest() {
    for (int offset = 0; offset < HEADER.length(); offset++) {
      nextResponseLimit.set(offset);
      assertThat(store.findFile(FILE.path())).as("offset=" + offset).isEqualTo(FILE);
    }
  }

  @Test
  void retriesADownload() throws IOException {
    for (int offset = 0; offset < HEADER.length() + BODY.length(); offset++) {
      nextResponseLimit.set(offset);
      try (InputStream content = store.openFile(FILE).openStream()) {
        assertThat(content).as("offset=" + offset).hasContent(BODY);
      }
    }
  }

  private void serveRequests() {
    while (!server.isClosed()) {
      try (Socket connection = server.accept()) {
        byte[] response = createResponse(connection).getBytes(US_ASCII);
        int limit = nextResponseLimit.getAndSet(Integer.MAX_VALUE);
        connection.getOutputStream().write(response, 0, Math.min(limit, response.length));
      } catch (IOException _) {
        // The client has aborted its request, or the test has closed the server.
      }
    }
  }

  private static String createResponse(Socket connection) throws IOException {
    BufferedReader request =
        new BufferedReader(new InputStreamReader(connection.getInputStream(), US_ASCII));
    String body = BODY;
    for (String line; (line = request.readLine()) != null && !line.isEmpty(); ) {
      if (line.startsWith("HEAD ")) {
        body = "";
      } else if (line.startsWith("Range: bytes=")) {
        body = BODY.substring(Integer.parseInt(line.split("[=-]", -1)[1]));
      }
    }
    return (body.isEmpty() ? HEADER : HEADER.replace("Length: 10", "Length: " + body.length()))
        + body;
  }
}
