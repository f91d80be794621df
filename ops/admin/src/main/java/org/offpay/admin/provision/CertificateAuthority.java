package org.offpay.admin.provision;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bouncycastle.cert.X509CertificateHolder;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.io.DurableFiles;

/**
 * The TLS authority in a cluster directory's {@code offline} directory. It writes each holder's
 * credentials to the directory of that name, and records every certificate for later revocation.
 */
public final class CertificateAuthority {
  record Index(List<IssuedCertificate> certificates) {}

  private interface Change {
    void applyChange() throws IOException;
  }

  private final Path clusterDirectory;
  private final Path keyFile;
  private final Path trustedAuthoritiesFile;
  private final Path indexFile;

  public CertificateAuthority(Path clusterDirectory) {
    this.clusterDirectory = clusterDirectory;
    Path offlineDirectory = clusterDirectory.resolve(FileNames.OFFLINE_DIRECTORY);
    keyFile = offlineDirectory.resolve("tls-ca-key.pem");
    trustedAuthoritiesFile = offlineDirectory.resolve(FileNames.TLS_AUTHORITIES);
    indexFile = offlineDirectory.resolve("tls-certificates.json");
  }

  static CertificateAuthority create(Path clusterDirectory) throws IOException {
    CertificateAuthority authority = new CertificateAuthority(clusterDirectory);
    PemFiles.writeObjects(
        authority.trustedAuthoritiesFile,
        List.of(CertificateSigner.writeAuthority(authority.keyFile)));
    ConfigCodec.write(authority.indexFile, new Index(List.of()));
    return authority;
  }

  /** Returns every certificate issued so far, oldest first. */
  public List<IssuedCertificate> listCertificates() {
    return ConfigCodec.read(indexFile, Index.class).certificates();
  }

  public List<String> listSerialNumbers(String holderName) {
    return listCertificates().stream()
        .filter(certificate -> certificate.identity().name().equals(holderName))
        .map(IssuedCertificate::serialNumber)
        .toList();
  }

  /** Issues a certificate of generation 0. */
  public IssuedCertificate issueCertificate(Identity identity, List<String> hostNames)
      throws IOException {
    return issueCertificate(identity, 0, hostNames);
  }

  /** Writes a new key, its certificate and the trusted authorities to the holder's directory. */
  public IssuedCertificate issueCertificate(
      Identity identity, int generation, List<String> hostNames) throws IOException {
    requireOwnCluster();
    Path directory = clusterDirectory.resolve(identity.name());
    // The certificate gets its file name only once it is recorded, and so can be revoked.
    Path temporaryFile = directory.resolve("." + UUID.randomUUID() + ".tmp");
    X509CertificateHolder certificate =
        new CertificateSigner(keyFile)
            .writeIdentity(identity, generation, hostNames, temporaryFile);
    IssuedCertificate issued =
        new IssuedCertificate(
            certificate.getSerialNumber().toString(16),
            identity,
            certificate.getIssuer().toString(),
            hostNames,
            certificate.getNotAfter().toInstant().toEpochMilli());
    applyExclusively(
        () -> {
          List<IssuedCertificate> certificates = new ArrayList<>(listCertificates());
          certificates.add(issued);
          ConfigCodec.write(indexFile, new Index(certificates));
          copyTrustedAuthorities(directory);
          DurableFiles.rename(temporaryFile, directory.resolve(FileNames.TLS_IDENTITY));
        });
    return issued;
  }

  /** Signs with a new key from now on; every holder trusts it as well as the earlier ones. */
  public void addAuthority() throws IOException {
    requireOwnCluster();
    applyExclusively(
        () -> {
          List<X509CertificateHolder> authorities =
              PemFiles.readObjects(trustedAuthoritiesFile, X509CertificateHolder.class);
          authorities.add(CertificateSigner.writeAuthority(keyFile));
          setTrustedAuthorities(authorities);
        });
  }

  /**
   * Makes every holder trust only the current key.
   *
   * @param certificatesInUse refused unless the current key has signed each
   */
  public void retireOldAuthorities(List<IssuedCertificate> certificatesInUse) throws IOException {
    applyExclusively(
        () -> {
          X509CertificateHolder current = new CertificateSigner(keyFile).getAuthority();
          for (IssuedCertificate certificate : certificatesInUse) {
            if (!certificate.issuer().equals(current.getSubject().toString())) {
              throw new IllegalStateException(
                  certificate.identity().name()
                      + " has a certificate of an old authority: run 'offpay tls renew' first");
            }
          }
          setTrustedAuthorities(List.of(current));
        });
  }

  /**
   * Each restore has its own authority, whose files would lock their holders out of this cluster.
   */
  private void requireOwnCluster() throws IOException {
    Path operatorFile =
        clusterDirectory.resolve(FileNames.OPERATOR_DIRECTORY).resolve(FileNames.TLS_AUTHORITIES);
    if (Files.exists(operatorFile)
        && Collections.disjoint(
            PemFiles.readObjects(operatorFile, X509CertificateHolder.class),
            PemFiles.readObjects(trustedAuthoritiesFile, X509CertificateHolder.class))) {
      throw new IllegalStateException(
          "%s shares no authority with %s: that offline directory is outdated, or of another cluster such as a rehearsal"
              .formatted(trustedAuthoritiesFile, operatorFile));
    }
  }

  /** Waits for other commands. A file lock excludes only other processes, hence the monitor. */
  private void applyExclusively(Change change) throws IOException {
    synchronized (CertificateAuthority.class) {
      try (FileChannel channel =
          FileChannel.open(
              indexFile.resolveSibling("tls.lock"),
              Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
        channel.lock();
        change.applyChange();
      }
    }
  }

  private void setTrustedAuthorities(List<X509CertificateHolder> authorities) throws IOException {
    PemFiles.writeObjects(trustedAuthoritiesFile, authorities);
    for (IssuedCertificate certificate : listCertificates()) {
      Path directory = clusterDirectory.resolve(certificate.identity().name());
      if (Files.isDirectory(directory)) {
        copyTrustedAuthorities(directory);
      }
    }
  }

  private void copyTrustedAuthorities(Path directory) throws IOException {
    DurableFiles.write(
        directory.resolve(FileNames.TLS_AUTHORITIES), Files.readAllBytes(trustedAuthoritiesFile));
  }
}
