package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/**
 * URLs that stand for one authenticated {@code GET}. A browser streams a response to disk only from
 * a link, which cannot carry the {@code Authorization} header.
 */
final class DownloadLinks {
  static final String TICKET_PARAMETER = "ticket";

  private static final Duration LIFETIME = Duration.ofSeconds(30);
  private static final int MAX_LINK_COUNT_PER_USER = 32;
  private static final int MAX_TARGET_LENGTH = 60_000;

  private record Link(String token, long expireNanos) {}

  private final Map<String, Link> linksByUrl = new HashMap<>();

  /** Returns a URL for {@code target} that is valid once, with the rights of {@code token}. */
  synchronized String createLink(String token, String target) {
    if (!target.startsWith("/api/v1/") || target.length() > MAX_TARGET_LENGTH) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'target' must be a path and query under /api/v1/");
    }
    removeExpiredLinks();
    if (linksByUrl.values().stream().filter(link -> link.token().equals(token)).count()
        >= MAX_LINK_COUNT_PER_USER) {
      throw new HttpException(
          HttpStatus.TOO_MANY_REQUESTS_429,
          ErrorCode.UNAVAILABLE,
          "The user has " + MAX_LINK_COUNT_PER_USER + " unused download links; retry");
    }
    String url =
        target
            + (target.contains("?") ? "&" : "?")
            + TICKET_PARAMETER
            + "="
            + Identifiers.generateToken();
    linksByUrl.put(url, new Link(token, System.nanoTime() + LIFETIME.toNanos()));
    return url;
  }

  /** Invalidates {@code url}, and returns the token that created it. */
  synchronized String redeemLink(String url) {
    removeExpiredLinks();
    Link link = linksByUrl.remove(url);
    if (link == null) {
      throw new KeymineException(
          ErrorCode.UNAUTHENTICATED, "The download link is unknown, used or expired");
    }
    return link.token();
  }

  private void removeExpiredLinks() {
    linksByUrl.values().removeIf(link -> System.nanoTime() - link.expireNanos() > 0);
  }
}
