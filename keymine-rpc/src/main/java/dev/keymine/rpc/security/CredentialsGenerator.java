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
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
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

/** Creates a cluster's CA, node certificate and admin token. */
public final class CredentialsGenerator {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");

  private final SecureRandom random = new SecureRandom();
  private final X500Name caName = new X500Name("CN=Keymine CA " + generateHex(8));
  private final KeyPair caKeys = generateKeyPair();

  private CredentialsGenerator() throws GeneralSecurityException {}

  /**
   * Writes new credentials to {@code directory}, and refuses to replace existing ones.
   *
   * @param hosts the DNS names and IP addresses of the coordinators; loopback is always included
   */
  public static NodeCredentials createCredentials(Path directory, List<String> hosts) {
    try {
      Map<String, String> files = new CredentialsGenerator().generateFiles(hosts);
      for (String name : files.keySet()) {
        if (Files.exists(directory.resolve(name))) {
          throw new KeymineException(
              ErrorCode.INVALID_ARGUMENT,
              directory.resolve(name) + " exists; create credentials in a new directory");
        }
      }
      CredentialFiles.createPrivateDirectories(directory);
      for (Map.Entry<String, String> file : files.entrySet()) {
        CredentialFiles.createPrivateFile(directory.resolve(file.getKey()), file.getValue());
      }
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new KeymineException(
          ErrorCode.INTERNAL, "Cannot create credentials in " + directory + ": " + e, e);
    }
    return NodeCredentials.load(directory);
  }

  private Map<String, String> generateFiles(List<String> hosts)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    KeyPair nodeKeys = generateKeyPair();
    X509v3CertificateBuilder ca =
        startCertificate(caName, caKeys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    GeneralName[] names =
        Stream.concat(hosts.stream(), LOOPBACK_HOSTS.stream())
            .distinct()
            .map(CredentialsGenerator::parseHost)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder node =
        startCertificate(new X500Name("CN=Keymine node"), nodeKeys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    // The CA's key is discarded, so no further certificate can ever be issued for this cluster.
    return Map.of(
        CredentialFiles.CA_CERTIFICATE, signCertificate(ca),
        CredentialFiles.NODE_CERTIFICATE, signCertificate(node),
        CredentialFiles.NODE_KEY,
            CredentialFiles.formatPem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()),
        CredentialFiles.ADMIN_TOKEN, generateHex(32) + "\n");
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes Date.
  private X509v3CertificateBuilder startCertificate(X500Name subject, PublicKey key)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            caName,
            new BigInteger(128, random),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(caKeys.getPublic()));
  }

  private String signCertificate(X509v3CertificateBuilder certificate)
      throws OperatorCreationException, IOException {
    return CredentialFiles.formatPem(
        "CERTIFICATE",
        certificate
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(caKeys.getPrivate()))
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

  private String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
