package dev.keymine.raft.disk;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.DirectoryIdentity;
import dev.keymine.raft.model.StoreConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One line with a directory's format version, its member and its {@link DirectoryIdentity}. Every
 * later version must end with the same checksum field, or this one would take it for damage.
 */
record MemberFile(Path path, StoreConfig config) {
  private static final Logger LOGGER = Logger.getLogger(MemberFile.class.getName());
  private static final int FORMAT_VERSION = 2;
  private static final Pattern FIRST_FORMAT_PATTERN =
      Pattern.compile("version=1 id=(\\S+) members=\\S+\n");
  private static final Pattern CHECKSUM_PATTERN = Pattern.compile("(.*) crc32c=\\d+\n");
  private static final Pattern FIELDS_PATTERN =
      Pattern.compile("(.*) directory=(\\S+)(?: cluster=(\\S+) initial_directories=(\\S+))?");

  /**
   * Returns null if the file is missing, damaged or of format version 1.
   *
   * @throws KeymineException {@code CONFLICT} if it is of another member or a later format
   */
  @Nullable DirectoryIdentity readIdentity() throws IOException {
    String content = readContent();
    Matcher firstFormat = FIRST_FORMAT_PATTERN.matcher(content);
    if (firstFormat.matches()) {
      // This format has no checksum. StateDirectory verifies the member list by the Raft group id.
      if (!firstFormat.group(1).equals(config.memberId())) {
        throw createConflict(content.strip());
      }
      return null;
    }
    Matcher line = CHECKSUM_PATTERN.matcher(content);
    if (!line.matches() || !content.equals(appendChecksum(line.group(1)))) {
      if (Files.exists(path)) {
        LOGGER.severe("The file " + path + " is damaged, and is rebuilt");
      }
      return null;
    }
    Matcher fields = FIELDS_PATTERN.matcher(line.group(1));
    if (!fields.matches() || !fields.group(1).equals(formatHeader())) {
      throw createConflict(fields.matches() ? fields.group(1) : line.group(1));
    }
    return new DirectoryIdentity(
        fields.group(2),
        fields.group(3) == null
            ? null
            : new ClusterIdentity(fields.group(3), Set.of(fields.group(4).split(","))));
  }

  /** Replaces the file durably, unless it has this content. */
  void writeIdentity(DirectoryIdentity identity) throws IOException {
    String line = formatHeader() + " directory=" + identity.directoryId();
    ClusterIdentity cluster = identity.cluster();
    if (cluster != null) {
      line +=
          " cluster=%s initial_directories=%s"
              .formatted(
                  cluster.id(), String.join(",", new TreeSet<>(cluster.initialDirectoryIds())));
    }
    String content = appendChecksum(line);
    if (!content.equals(readContent())) {
      DurableFiles.writeString(path, content);
    }
  }

  KeymineException createConflict(String storedMember) {
    return new KeymineException(
        ErrorCode.CONFLICT,
        "Directory %s holds the state of [%s], but this coordinator is [%s]"
            .formatted(config.directory(), storedMember, formatHeader()));
  }

  private String readContent() throws IOException {
    return Files.exists(path) ? new String(Files.readAllBytes(path), StandardCharsets.UTF_8) : "";
  }

  private String formatHeader() {
    return "version=%d id=%s members=%s"
        .formatted(FORMAT_VERSION, config.memberId(), String.join(",", config.memberIds()));
  }

  private static String appendChecksum(String line) {
    CRC32C checksum = new CRC32C();
    checksum.update(line.getBytes(StandardCharsets.UTF_8));
    return line + " crc32c=" + checksum.getValue() + "\n";
  }
}
