package dev.keymine.server.auth;

import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Generates, hashes and checks names, ids and tokens. */
public final class Identifiers {
  private static final int MAX_REQUEST_ID_LENGTH = 200;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,127}");
  private static final SecureRandom RANDOM = new SecureRandom();

  private Identifiers() {}

  public static String generateId() {
    return generateHex(8);
  }

  public static String generateToken() {
    return generateHex(User.TOKEN_BYTES);
  }

  public static void checkToken(String token) {
    if (token.length() != 2 * User.TOKEN_BYTES || !token.chars().allMatch(HexFormat::isHexDigit)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'token' must be " + 2 * User.TOKEN_BYTES + " random hexadecimal digits");
    }
  }

  /** Tokens are 256 random bits, so a fast hash without a salt protects them. */
  public static String hashToken(String token) {
    return computeDigest(token.getBytes(StandardCharsets.UTF_8));
  }

  public static String computeDigest(byte[] bytes) {
    return HexFormat.of().formatHex(createDigest().digest(bytes));
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw KeymineException.from(e);
    }
  }

  /** Names appear in URLs and logs, so they are confined to a safe alphabet. */
  public static void checkName(String kind, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A %s name has 1 to 128 of the characters A-Z a-z 0-9 _ . @ - and starts with none of . @ -"
              .formatted(kind));
    }
  }

  public static void checkRequestId(@Nullable String requestId) {
    if (requestId != null && (requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A request id has 1 to %d characters, not %d"
              .formatted(MAX_REQUEST_ID_LENGTH, requestId.length()));
    }
  }

  private static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
