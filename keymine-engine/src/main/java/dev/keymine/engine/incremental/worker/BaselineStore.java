package dev.keymine.engine.incremental.worker;

import dev.keymine.engine.incremental.protocol.BaselineRequests;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RequestRouter;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A worker's baseline files. They can be recomputed, so a failure to write or read is only logged.
 */
public final class BaselineStore {
  private static final System.Logger LOGGER = System.getLogger(BaselineStore.class.getName());

  /** The files may take this share of the cache size. The oldest are deleted first. */
  private static final int CAPACITY_DIVISOR = 16;

  /** The hexadecimal snapshot id and signature hash. */
  private static final Pattern FILE_NAME =
      Pattern.compile("((?:\\p{XDigit}{2})+)\\.\\p{XDigit}{8}");

  private final Path directory;
  private final long capacityBytes;

  public BaselineStore(EngineConfig config) {
    directory = config.cacheDirectory().resolve("baselines");
    capacityBytes = config.cacheBytes() / CAPACITY_DIVISOR;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(BaselineRequests.Save.class, this::saveBaseline);
    router.register(
        BaselineRequests.Find.class,
        request ->
            new BaselineRequests.Found(
                request.keys().stream().filter(key -> Files.exists(getPath(key))).toList()));
    router.register(BaselineRequests.Load.class, this::loadBaseline);
  }

  public Set<String> listSnapshotIds() {
    return listFiles().stream().map(BaselineStore::parseSnapshotId).collect(Collectors.toSet());
  }

  public synchronized void dropSnapshot(String snapshotId) {
    for (File file : listFiles()) {
      if (parseSnapshotId(file).equals(snapshotId)) {
        deleteFile(file);
      }
    }
  }

  /** Writes in place and without fsync, because the content has a checksum. */
  private synchronized Acknowledgement saveBaseline(BaselineRequests.Save request) {
    long freeBytes = capacityBytes - request.content().length;
    if (freeBytes >= 0) {
      List<File> files = new ArrayList<>(listFiles());
      files.sort(Comparator.comparingLong(File::lastModified).reversed());
      for (File file : files) {
        freeBytes -= file.length();
        if (freeBytes < 0) {
          deleteFile(file);
        }
      }
      Path path = getPath(request.key());
      try {
        Files.createDirectories(directory);
        Files.write(path, request.content());
      } catch (IOException e) {
        LOGGER.log(System.Logger.Level.WARNING, "Cannot write " + path + ": " + e);
        deleteFile(path.toFile());
      }
    }
    return Acknowledgement.INSTANCE;
  }

  private BaselineRequests.Loaded loadBaseline(BaselineRequests.Load request) {
    Path path = getPath(request.key());
    try {
      return new BaselineRequests.Loaded(Files.readAllBytes(path));
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Cannot read " + path + ": " + e);
      return new BaselineRequests.Loaded(new byte[0]);
    }
  }

  private Path getPath(BaselineRequests.Key key) {
    HexFormat hex = HexFormat.of();
    return directory.resolve(
        hex.formatHex(key.snapshotId().getBytes(StandardCharsets.UTF_8))
            + "."
            + hex.toHexDigits(key.signatureHash()));
  }

  private List<File> listFiles() {
    File[] files = directory.toFile().listFiles((_, name) -> FILE_NAME.matcher(name).matches());
    return files == null ? List.of() : List.of(files);
  }

  private static String parseSnapshotId(File file) {
    String name = file.getName();
    return new String(HexFormat.of().parseHex(name, 0, name.indexOf('.')), StandardCharsets.UTF_8);
  }

  private static void deleteFile(File file) {
    if (!file.delete() && file.exists()) {
      LOGGER.log(System.Logger.Level.WARNING, "Cannot delete " + file);
    }
  }
}
