package dev.keymine.engine.incremental.protocol;

import dev.keymine.rpc.codec.StoredCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes a record as a <em>page</em>, the unit in which a baseline is stored, sent and verified.
 */
public final class PageCodec<T extends Record> {
  /** Changes with any rule by which rows are read or compared. */
  private static final int FORMAT_VERSION = 4;

  private static final StoredCodec<Page> PAGES = new StoredCodec<>(Page.class, FORMAT_VERSION);

  private final StoredCodec<T> contents;

  private record Page(BaselineRequests.Key key, byte[] content) {}

  public PageCodec(Class<T> contentType) {
    contents = new StoredCodec<>(contentType, FORMAT_VERSION);
  }

  public byte[] encodePage(BaselineRequests.Key key, T content) {
    return PAGES.encodeRecord(new Page(key, contents.encodeRecord(content)));
  }

  /** Omits the pages that are damaged, or have another format version or key. */
  public List<T> decodePages(BaselineRequests.Key key, BaselineRequests.Pages reply) {
    return reply.pages().stream()
        .flatMap(bytes -> Stream.ofNullable(PAGES.decodeRecord(bytes)))
        .filter(page -> page.key.equals(key))
        .flatMap(page -> Stream.ofNullable(contents.decodeRecord(page.content)))
        .toList();
  }
}
