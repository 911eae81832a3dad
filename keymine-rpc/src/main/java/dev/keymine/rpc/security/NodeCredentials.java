package dev.keymine.rpc.security;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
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
 * The proof that a process is a node of one cluster. All nodes share one key and certificate. The
 * TLS classes are loaded on first use, because nodes on loopback do not need them.
 */
public final class NodeCredentials {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final Path directory;
  private final SecretKeySpec macKey;
  private final @Nullable SecretKeySpec coordinatorKey;

  @GuardedBy("this")
  private @Nullable SSLContext sslContext;

  private NodeCredentials(Path directory, @Nullable SecretKeySpec coordinatorKey) {
    this.directory = directory;
    this.coordinatorKey = coordinatorKey;
    byte[] nodeKey = CredentialFiles.readPem(directory.resolve(CredentialFiles.NODE_KEY));
    if (nodeKey.length < 32) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          directory.resolve(CredentialFiles.NODE_KEY) + " does not hold a private key");
    }
    this.macKey = new SecretKeySpec(nodeKey, MAC_ALGORITHM);
  }

  /** Loads a directory that {@link CredentialsGenerator} wrote. */
  public static NodeCredentials load(Path directory) {
    return new NodeCredentials(directory, null);
  }

  /** Returns credentials that also prove the coordinator role, with the admin token as the key. */
  public NodeCredentials toCoordinator() {
    return new NodeCredentials(
        directory,
        new SecretKeySpec(readAdminToken().getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
  }

  /** Returns a key manager that presents the node certificate, as server and as client. */
  public X509ExtendedKeyManager createKeyManager() {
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

  /** Returns a trust manager that accepts only certificates of this cluster's CA. */
  public X509TrustManager createTrustManager() {
    return createTrustManager(getCaCertificateFile());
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

  /** Returns the context of both managers, for mutual TLS and for the HTTPS server. */
  public synchronized SSLContext getSslContext() {
    if (sslContext == null) {
      try {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(
            new KeyManager[] {createKeyManager()}, new TrustManager[] {createTrustManager()}, null);
        sslContext = context;
      } catch (GeneralSecurityException e) {
        throw KeymineException.from(e);
      }
    }
    return sslContext;
  }

  public Path getCaCertificateFile() {
    return directory.resolve(CredentialFiles.CA_CERTIFICATE);
  }

  /** Returns the token of the user {@code admin}. Only coordinators have this file. */
  public String readAdminToken() {
    return CredentialFiles.readText(directory.resolve(CredentialFiles.ADMIN_TOKEN));
  }

  /** Returns the HMAC of the concatenated {@code parts}, which only this cluster can compute. */
  public byte[] computeMac(byte[]... parts) {
    return computeMacWithKey(macKey, parts);
  }

  /** Returns an HMAC that only coordinators can compute, or null without {@link #toCoordinator}. */
  public byte @Nullable [] computeCoordinatorMac(byte[]... parts) {
    return coordinatorKey == null ? null : computeMacWithKey(coordinatorKey, parts);
  }

  private static byte[] computeMacWithKey(SecretKeySpec key, byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(key);
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw KeymineException.from(e);
    }
  }
}
