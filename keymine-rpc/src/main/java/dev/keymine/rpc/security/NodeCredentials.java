package dev.keymine.rpc.security;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The proof that a process is a node of one cluster: its own certificate, or on one machine a
 * shared key, with which nodes save the memory and the time of TLS (journal/many-workers.md).
 */
public final class NodeCredentials {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final Path directory;
  private final @Nullable SecretKeySpec loopbackKey;
  private final @Nullable SSLContext sslContext;
  private final NodeIdentity identity;
  private final AtomicReference<Revocations> revocations;

  private NodeCredentials(Path directory, NodeIdentity identity) {
    this.directory = directory;
    this.identity = identity;
    revocations = new AtomicReference<>(Revocations.read(directory));
    Path keyFile = directory.resolve(CredentialFiles.LOOPBACK_KEY);
    if (Files.exists(keyFile)) {
      loopbackKey =
          new SecretKeySpec(
              CredentialFiles.readText(keyFile).getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM);
      sslContext = null;
    } else {
      loopbackKey = null;
      sslContext = createSslContext(directory, identity);
    }
  }

  /**
   * Loads {@code directory}, and refuses a certificate that has expired or is not that of {@code
   * identity}.
   */
  public static NodeCredentials load(Path directory, NodeIdentity identity) {
    return new NodeCredentials(directory, identity);
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  /** Returns false for the shared key, which is valid only on loopback. */
  public boolean usesTls() {
    return sslContext != null;
  }

  /** Returns the context for mutual TLS and for the HTTPS server. */
  public SSLContext getSslContext() {
    if (sslContext == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          directory + " has a " + CredentialFiles.LOOPBACK_KEY + ", which allows no TLS");
    }
    return sslContext;
  }

  /** Adds the revocations that the directory has now. None is undone by a missing or older file. */
  public void reloadRevocations() {
    revocations.accumulateAndGet(Revocations.read(directory), Revocations::merge);
  }

  /** Reads no file. */
  public boolean isRevoked(String nodeId, X509Certificate certificate) {
    return Objects.requireNonNull(revocations.get()).isRevoked(nodeId, certificate);
  }

  public String readAdminToken() {
    return CredentialFiles.readAdminToken(directory);
  }

  /** Returns the HMAC of the concatenated {@code parts} under the shared key. */
  public byte[] computeMac(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(Objects.requireNonNull(loopbackKey));
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw KeymineException.from(e);
    }
  }

  static NodeIdentity getIdentity(X509Certificate certificate, Path file) {
    NodeIdentity found = NodeIdentity.findInCertificate(certificate);
    if (found == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          file
              + " names no node. The shared certificate of 0.1.0 must be replaced: run `keymine credentials create`");
    }
    return found;
  }

  private static SSLContext createSslContext(Path directory, NodeIdentity identity) {
    Path file = directory.resolve(CredentialFiles.NODE_CERTIFICATE);
    if (Files.notExists(file) && Files.exists(directory.resolve(CredentialFiles.CA_KEY))) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is the directory of the CA; a node needs only its subdirectory nodes/%s"
              .formatted(directory, identity.id()));
    }
    X509Certificate certificate = CredentialFiles.readCertificate(file);
    NodeIdentity owner = getIdentity(certificate, file);
    if (!owner.equals(identity)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is the certificate of %s '%s', not of %s '%s'"
              .formatted(file, owner.getRole(), owner.id(), identity.getRole(), identity.id()));
    }
    if (Revocations.read(directory).isRevoked(owner.id(), certificate)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, file + " is revoked; run `keymine credentials issue`");
    }
    try {
      X509TrustManager trustManager =
          createTrustManager(directory.resolve(CredentialFiles.CA_CERTIFICATE));
      trustManager.checkClientTrusted(new X509Certificate[] {certificate}, "EC");
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {createKeyManager(directory)}, new TrustManager[] {trustManager}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has expired or is not from ca.pem (%s); run `keymine credentials renew`"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  /** Returns a key manager that presents the node certificate, as server and as client. */
  private static X509ExtendedKeyManager createKeyManager(Path directory) {
    try {
      // The store exists only in memory. PKCS12 would spend 10,000 PBKDF2 rounds on each access.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry(
          "node",
          CredentialFiles.readPrivateKey(directory.resolve(CredentialFiles.NODE_KEY)),
          new char[0],
          new Certificate[] {
            CredentialFiles.readCertificate(directory.resolve(CredentialFiles.NODE_CERTIFICATE))
          });
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(store, new char[0]);
      return (X509ExtendedKeyManager) factory.getKeyManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw KeymineException.from(e);
    }
  }

  /** Returns a trust manager that accepts only certificates of the CA in a PEM file. */
  public static X509TrustManager createTrustManager(Path caCertificateFile) {
    try {
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setCertificateEntry("ca", CredentialFiles.readCertificate(caCertificateFile));
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw KeymineException.from(e);
    }
  }
}
