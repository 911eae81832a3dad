package dev.keymine.rpc.security;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;

/** The names and formats of the files in a credentials directory. */
public final class CredentialFiles {
  public static final String CA_CERTIFICATE = "ca.pem";
  public static final String NODE_CERTIFICATE = "node.pem";
  public static final String NODE_KEY = "node.key";
  public static final String ADMIN_TOKEN = "admin.token";
  public static final String REVOCATIONS = "revoked.txt";
  public static final String CA_KEY = "ca.key";
  public static final String NODES_DIRECTORY = "nodes";

  /**
   * Replaces the certificates in a cluster on one machine, whose nodes all read the same directory.
   */
  public static final String LOOPBACK_KEY = "loopback.key";

  private CredentialFiles() {}

  /** Creates the file {@code name} with 256 random bits, unless it exists. */
  public static void createSecretIfMissing(Path directory, String name) throws IOException {
    if (Files.notExists(directory.resolve(name))) {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      createPrivateDirectories(directory);
      createPrivateFile(directory.resolve(name), HexFormat.of().formatHex(secret) + "\n");
    }
  }

  /** Returns the token of the user {@code admin}, which workers do not have. */
  public static String readAdminToken(Path directory) {
    return readText(directory.resolve(ADMIN_TOKEN));
  }

  /** Creates {@code file} with mode 0600 and syncs it. It fails if the file exists. */
  public static void createPrivateFile(Path file, String content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      ByteBuffer buffer = StandardCharsets.UTF_8.encode(content);
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing parents with mode 0700. */
  public static void createPrivateDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  public static X509Certificate readCertificate(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (IOException | GeneralSecurityException e) {
      throw createReadFailure(file, e);
    }
  }

  static PrivateKey readPrivateKey(Path file) {
    try {
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(readPem(file)));
    } catch (GeneralSecurityException e) {
      throw createReadFailure(file, e);
    }
  }

  private static byte[] readPem(Path file) {
    String base64 =
        readText(file).lines().filter(line -> !line.startsWith("-")).collect(Collectors.joining());
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw createReadFailure(file, e);
    }
  }

  static String readText(Path file) {
    try {
      String text = Files.readString(file).strip();
      if (text.isEmpty()) {
        throw new IOException("the file is empty");
      }
      return text;
    } catch (IOException e) {
      throw createReadFailure(file, e);
    }
  }

  static String formatPem(String label, byte[] encoded) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded), label);
  }

  private static KeymineException createReadFailure(Path file, Exception cause) {
    return new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot read the credentials file %s (%s); `keymine credentials create` writes it"
            .formatted(file, cause),
        cause);
  }
}
