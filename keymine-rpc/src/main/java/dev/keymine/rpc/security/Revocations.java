package dev.keymine.rpc.security;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The revoked certificates of a cluster, as lines {@code ID TIME}. A certificate of that node is
 * revoked unless its validity starts after that time. Unlike the serial numbers of an X.509 list,
 * this covers the certificates that a renewal has replaced, of which the CA has no record.
 */
record Revocations(Map<String, Instant> cutoffsByNodeId) {
  /** Returns no revocations if {@code directory} has no list. */
  static Revocations read(Path directory) {
    Path file = directory.resolve(CredentialFiles.REVOCATIONS);
    Map<String, Instant> cutoffs = new TreeMap<>();
    if (!Files.notExists(file)) {
      for (String line : CredentialFiles.readText(file).lines().toList()) {
        String[] fields = line.strip().split(" ", 2);
        try {
          cutoffs.merge(
              fields[0], Instant.parse(fields[fields.length - 1]), Revocations::selectLater);
        } catch (DateTimeParseException e) {
          throw new KeymineException(
              ErrorCode.INVALID_ARGUMENT,
              "%s has the invalid line '%s'; copy it again from the directory of the CA"
                  .formatted(file, line),
              e);
        }
      }
    }
    return new Revocations(cutoffs);
  }

  /** Replaces the list in {@code directory} atomically. An empty one is not written. */
  void write(Path directory) throws IOException {
    if (!cutoffsByNodeId.isEmpty()) {
      StringBuilder text = new StringBuilder();
      cutoffsByNodeId.forEach(
          (id, cutoff) -> text.append(id).append(' ').append(cutoff).append('\n'));
      Path newFile = directory.resolve(CredentialFiles.REVOCATIONS + ".new");
      Files.deleteIfExists(newFile);
      CredentialFiles.createPrivateFile(newFile, text.toString());
      Files.move(
          newFile, directory.resolve(CredentialFiles.REVOCATIONS), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  Revocations merge(Revocations other) {
    Map<String, Instant> cutoffs = new TreeMap<>(cutoffsByNodeId);
    other.cutoffsByNodeId.forEach(
        (id, cutoff) -> cutoffs.merge(id, cutoff, Revocations::selectLater));
    return new Revocations(cutoffs);
  }

  /**
   * Returns the first valid start of a certificate of {@code nodeId} at or after {@code startTime}.
   */
  Instant selectStartTime(String nodeId, Instant startTime) {
    // A certificate's times are whole seconds.
    return selectLater(startTime, cutoffsByNodeId.getOrDefault(nodeId, Instant.MIN).plusSeconds(1));
  }

  boolean isRevoked(String nodeId, X509Certificate certificate) {
    Instant cutoff = cutoffsByNodeId.get(nodeId);
    return cutoff != null && !certificate.getNotBefore().toInstant().isAfter(cutoff);
  }

  static Instant selectLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }
}
