package dev.keymine.rpc.security;

import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** What the certificate of a node states in its subject: {@code CN=id, OU=coordinator|worker}. */
public record NodeIdentity(String id, boolean isCoordinator) {
  /** Returns null for a certificate that names no node. */
  public static @Nullable NodeIdentity findInCertificate(X509Certificate certificate) {
    Matcher subject =
        Pattern.compile("CN=([\\w.-]+),OU=(coordinator|worker)")
            .matcher(certificate.getSubjectX500Principal().getName());
    return subject.matches()
        ? new NodeIdentity(subject.group(1), subject.group(2).equals("coordinator"))
        : null;
  }

  public String getRole() {
    return isCoordinator ? "coordinator" : "worker";
  }

  X500Principal toSubject() {
    return new X500Principal("CN=" + id + ",OU=" + getRole());
  }
}
