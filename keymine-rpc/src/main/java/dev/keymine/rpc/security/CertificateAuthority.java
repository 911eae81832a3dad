package dev.keymine.rpc.security;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * The CA of a cluster, in a directory that also has the credentials of each node in {@code
 * nodes/ID}.
 */
public final class CertificateAuthority {
  /** Apple's platforms refuse a server certificate that is valid for more than 825 days. */
  public static final Duration NODE_VALIDITY = Duration.ofDays(730);

  private static final Duration CA_VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");

  /** Without any name, an HTTPS client would compare its host with the worker's id. */
  private static final String WORKER_HOST = "worker.invalid";

  private final Path directory;
  private final X500Principal name;
  private final KeyPair keys;

  private CertificateAuthority(Path directory, X500Principal name, KeyPair keys) {
    this.directory = directory;
    this.name = name;
    this.keys = keys;
  }

  /** Writes a new CA, and an admin token if there is none. It refuses to replace a CA. */
  public static CertificateAuthority create(Path directory) {
    Path certificateFile = directory.resolve(CredentialFiles.CA_CERTIFICATE);
    if (Files.exists(certificateFile)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          certificateFile + " exists; create credentials in a new directory");
    }
    try {
      CredentialFiles.createSecretIfMissing(directory, CredentialFiles.ADMIN_TOKEN);
      CertificateAuthority authority =
          new CertificateAuthority(
              directory,
              new X500Principal("CN=Keymine CA " + UUID.randomUUID()),
              generateKeyPair());
      X509v3CertificateBuilder certificate =
          authority
              .startCertificate(
                  authority.name, authority.keys.getPublic(), getStartTime(), CA_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      CredentialFiles.createPrivateFile(
          directory.resolve(CredentialFiles.CA_KEY), formatKey(authority.keys.getPrivate()));
      CredentialFiles.createPrivateFile(certificateFile, authority.signCertificate(certificate));
      return authority;
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw createWriteFailure(directory, e);
    }
  }

  public static CertificateAuthority open(Path directory) {
    X509Certificate certificate =
        CredentialFiles.readCertificate(directory.resolve(CredentialFiles.CA_CERTIFICATE));
    PrivateKey key = CredentialFiles.readPrivateKey(directory.resolve(CredentialFiles.CA_KEY));
    return new CertificateAuthority(
        directory,
        certificate.getSubjectX500Principal(),
        new KeyPair(certificate.getPublicKey(), key));
  }

  /**
   * Writes or replaces the directory that one node needs, with a new key, and returns it.
   *
   * @param hosts the DNS names and IP addresses of a coordinator's API; loopback is always included
   */
  public Path issueCredentials(NodeIdentity node, List<String> hosts) {
    Path nodeDirectory = directory.resolve(CredentialFiles.NODES_DIRECTORY).resolve(node.id());
    Path certificateFile = nodeDirectory.resolve(CredentialFiles.NODE_CERTIFICATE);
    if (Files.exists(certificateFile)
        && !node.equals(
            NodeIdentity.findInCertificate(CredentialFiles.readCertificate(certificateFile)))) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The id '" + node.id() + "' belongs to a node of another role");
    }
    GeneralName[] names =
        (node.isCoordinator()
                ? Stream.concat(hosts.stream(), LOOPBACK_HOSTS.stream())
                : Stream.of(WORKER_HOST))
            .distinct()
            .map(CertificateAuthority::parseHost)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair nodeKeys = generateKeyPair();
      Revocations revocations = Revocations.read(directory);
      X509v3CertificateBuilder certificate =
          startCertificate(
                  node.toSubject(),
                  nodeKeys.getPublic(),
                  revocations.selectStartTime(node.id(), getStartTime()),
                  NODE_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      Map<String, String> files = new HashMap<>();
      files.put(CredentialFiles.NODE_CERTIFICATE, signCertificate(certificate));
      files.put(CredentialFiles.NODE_KEY, formatKey(nodeKeys.getPrivate()));
      files.put(
          CredentialFiles.CA_CERTIFICATE,
          Files.readString(directory.resolve(CredentialFiles.CA_CERTIFICATE)));
      if (node.isCoordinator()) {
        files.put(CredentialFiles.ADMIN_TOKEN, CredentialFiles.readAdminToken(directory) + "\n");
      }
      CredentialFiles.createPrivateDirectories(nodeDirectory);
      for (Map.Entry<String, String> file : files.entrySet()) {
        Files.deleteIfExists(nodeDirectory.resolve(file.getKey()));
        CredentialFiles.createPrivateFile(nodeDirectory.resolve(file.getKey()), file.getValue());
      }
      revocations.write(nodeDirectory);
      return nodeDirectory;
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw createWriteFailure(nodeDirectory, e);
    }
  }

  /** Issues the credentials of every node again, for the same hosts, and returns their number. */
  public int renewCredentials() {
    try {
      List<Path> nodeDirectories = listNodeDirectories();
      for (Path nodeDirectory : nodeDirectories) {
        Path file = nodeDirectory.resolve(CredentialFiles.NODE_CERTIFICATE);
        X509Certificate certificate = CredentialFiles.readCertificate(file);
        NodeIdentity node = NodeCredentials.getIdentity(certificate, file);
        List<String> hosts =
            certificate.getSubjectAlternativeNames().stream()
                .map(entry -> entry.get(1).toString())
                .toList();
        issueCredentials(
            node, hosts.stream().filter(host -> !host.equals("0:0:0:0:0:0:0:1")).toList());
      }
      return nodeDirectories.size();
    } catch (GeneralSecurityException | IOException e) {
      throw createWriteFailure(directory, e);
    }
  }

  /**
   * Revokes every certificate that {@code nodeId} has had, adds the list to the credentials of the
   * other nodes, and deletes its own, so that no renewal issues them again. Returns the node.
   */
  public NodeIdentity revokeCredentials(String nodeId) {
    try {
      Path nodeDirectory =
          listNodeDirectories().stream()
              .filter(path -> path.getFileName().toString().equals(nodeId))
              .findAny()
              .orElseThrow(() ->
                  new KeymineException(
                      ErrorCode.NOT_FOUND,
                      "%s has no node '%s'. If its directory was deleted without a revocation, run 'credentials issue' for it first"
                          .formatted(directory.resolve(CredentialFiles.NODES_DIRECTORY), nodeId)));
      Path file = nodeDirectory.resolve(CredentialFiles.NODE_CERTIFICATE);
      X509Certificate certificate = CredentialFiles.readCertificate(file);
      NodeIdentity node = NodeCredentials.getIdentity(certificate, file);
      Instant cutoff =
          Revocations.selectLater(getStartTime(), certificate.getNotBefore().toInstant());
      Revocations revocations =
          Revocations.read(directory).merge(new Revocations(Map.of(node.id(), cutoff)));
      revocations.write(directory);
      for (Path otherDirectory : listNodeDirectories()) {
        revocations.write(otherDirectory);
      }
      try (Stream<Path> paths = Files.walk(nodeDirectory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
      return node;
    } catch (IOException e) {
      throw createWriteFailure(directory, e);
    }
  }

  private List<Path> listNodeDirectories() throws IOException {
    try (Stream<Path> listing = Files.list(directory.resolve(CredentialFiles.NODES_DIRECTORY))) {
      return listing.filter(Files::isDirectory).toList();
    }
  }

  private static Instant getStartTime() {
    return Instant.now().minus(CLOCK_SKEW).truncatedTo(ChronoUnit.SECONDS);
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes Date.
  private X509v3CertificateBuilder startCertificate(
      X500Principal subject, PublicKey key, Instant startTime, Duration validity)
      throws GeneralSecurityException, IOException {

    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            name,
            new BigInteger(128, new SecureRandom()),
            Date.from(startTime),
            Date.from(Instant.now().plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(keys.getPublic()));
  }

  private String signCertificate(X509v3CertificateBuilder certificate)
      throws OperatorCreationException, IOException {
    return CredentialFiles.formatPem(
        "CERTIFICATE",
        certificate
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded());
  }

  private static GeneralName parseHost(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "Host '" + host + "' is not a DNS name or an IP address");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String formatKey(PrivateKey key) {
    return CredentialFiles.formatPem("PRIVATE KEY", key.getEncoded());
  }

  private static KeymineException createWriteFailure(Path directory, Exception cause) {
    return new KeymineException(
        ErrorCode.INTERNAL,
        "Cannot write credentials in " + directory + ": " + KeymineException.describeCause(cause),
        cause);
  }
}
