package dev.keymine.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keymine.api.cluster.User;
import dev.keymine.server.service.ClusterService;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeResponseTest {
  /** A list may be as large as the state, which takes up to a quarter of the heap. */
  @Test
  void sendsAListWithoutACopyOnTheHeap() throws IOException {
    User user = new User("ana", false, false, List.of("é".repeat(50_000)), false);
    ClusterService service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, _) ->
                    method.getName().equals("listUsers")
                        ? Collections.nCopies(1_500, user)
                        : User.ADMIN);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (ApiServer server =
        ApiServer.start(
            service, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)) {
      URLConnection connection =
          URI.create("http://127.0.0.1:" + server.getPort() + "/api/v1/users")
              .toURL()
              .openConnection();
      connection.setRequestProperty("Authorization", "Bearer token");
      long startBytes = threads.getTotalThreadAllocatedBytes();

      try (InputStream body = connection.getInputStream()) {
        assertThat(body.transferTo(OutputStream.nullOutputStream()))
            .isEqualTo(connection.getContentLengthLong())
            .isGreaterThan(150_000_000);
      }

      assertThat(threads.getTotalThreadAllocatedBytes() - startBytes).isLessThan(150_000_000);
    }
  }
}
