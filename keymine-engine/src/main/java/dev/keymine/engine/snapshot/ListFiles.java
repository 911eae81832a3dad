package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.LocalListing;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.TableOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files that {@code patterns} match under a worker's data root, each file once for each
 * of its partitions.
 *
 * @param table selects the partitions whose directories are inspected; omits no file
 * @param scope the files that links may lead to; null for all
 */
public record ListFiles(List<String> patterns, TableOptions table, @Nullable ReadScope scope)
    implements Request<ListFiles.Result> {
  public ListFiles(List<String> patterns) {
    this(patterns, TableOptions.DEFAULT, null);
  }

  /** The files in pattern order, and the patterns without a match. */
  public record Result(FileListing files, List<String> unmatchedPatterns) {
    public List<String> paths() {
      return files.paths();
    }
  }

  /** Lists the files, and refuses those that must not be read as plain files. */
  public Result listUnder(DataRoot dataRoot) {
    LocalListing listing = new LocalListing(dataRoot, patterns);
    return new Result(listing.listFiles(table), listing.getUnmatchedPatterns());
  }
}
