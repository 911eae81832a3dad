package dev.keymine.cli.admin;

import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Parses the first entry of a backup while it is written, since a pipe cannot be read again. */
final class ManifestRecorder extends FilterOutputStream {
  private final ByteArrayOutputStream prefix = new ByteArrayOutputStream();
  private long nextParseBytes;
  private @Nullable JsonObject manifest;

  ManifestRecorder(OutputStream output) {
    super(output);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] data, int offset, int length) throws IOException {
    out.write(data, offset, length);
    if (manifest == null) {
      prefix.write(data, offset, length);
      if (prefix.size() >= nextParseBytes) {
        nextParseBytes = 2L * prefix.size();
        manifest = parsePrefix();
      }
    }
  }

  /** Throws {@code INVALID_INPUT} unless the written bytes start with an intact manifest. */
  JsonObject getManifest() {
    JsonObject parsed = manifest == null ? parsePrefix() : manifest;
    if (parsed == null) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "The response is not an intact backup: cannot read " + BackupEntries.MANIFEST);
    }
    return parsed;
  }

  /** Returns null unless {@link #prefix} contains the whole manifest. */
  private @Nullable JsonObject parsePrefix() {
    try (ZipInputStream entries =
        new ZipInputStream(new ByteArrayInputStream(prefix.toByteArray()))) {
      ZipEntry entry = entries.getNextEntry();
      return entry != null && entry.getName().equals(BackupEntries.MANIFEST)
          ? JsonObject.parse(entries.readAllBytes())
          : null;
    } catch (IOException _) {
      return null;
    }
  }
}
