package org.offpay.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.CertificateOperations;
import org.offpay.admin.CertificateOperations.CertificateStatus;
import org.offpay.admin.CertificateOperations.Revocation;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.cluster.tls.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code offpay tls}. */
@Command(name = "tls", description = "Issue, renew and revoke TLS certificates.")
public final class TlsCommand {
  @Spec private CommandSpec command;

  @Command(name = "list", description = "List every certificate that has been issued.")
  void listCertificates(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    List<CertificateStatus> statuses = openOperations(cluster).listCertificates();
    TextTable table = new TextTable("NAME", "ROLE", "SERIAL NUMBER", "EXPIRES", "STATE");
    for (CertificateStatus status : statuses) {
      table.addRow(
          status.certificate().identity().name(),
          status.certificate().identity().role(),
          status.certificate().serialNumber(),
          Instant.ofEpochMilli(status.certificate().expiresAtMillis()),
          status.state());
    }
    output.printResult(statuses, table.toString());
  }

  @Command(name = "issue", description = "Write credentials for a client of the bank API.")
  void issueCertificate(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", description = "A person or a system.") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              required = true,
              description =
                  "operator (everything), auditor (read only), support, funding, fraud or infrastructure.")
          Role role)
      throws IOException {
    printLine(
        "Wrote the key and certificates to "
            + openOperations(cluster).issueClientCertificate(name, role));
    printLine("To run offpay, its holder also needs cluster.json and monitoring-tokens/metrics.");
    printLine(cluster.getDirectory().describeOfflineChange());
  }

  @Command(
      name = "renew",
      description = "Write new keys and certificates. The old ones stay valid.")
  void renewCertificates(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", arity = "0..*", description = "The holders (default: all).")
          @Nullable List<String> names)
      throws IOException {
    List<String> renewed =
        openOperations(cluster).renewCertificates(Objects.requireNonNullElse(names, List.of()));
    printLine("Renewed " + String.join(", ", renewed) + ".");
    printLine("Copy each tls-identity.pem to its host, then run 'offpay tls revoke-superseded'.");
    printLine(cluster.getDirectory().describeOfflineChange());
  }

  @Command(name = "revoke", description = "Make all servers refuse a certificate.")
  void revokeCertificate(
      @Mixin ClusterOption cluster,
      @Parameters(
              paramLabel = "NAME|SERIAL",
              description = "All certificates of a holder, or one serial number.")
          String selector,
      @Option(
              names = "--unlisted",
              description = "Without offline/, accept a name that client-names.txt lacks.")
          boolean acceptsUnlistedName)
      throws IOException {
    if (!Files.isDirectory(cluster.getDirectory().getOfflineDirectory())) {
      Revocation revocation =
          CertificateOperations.revokeWithoutAuthority(
              cluster.getDirectory(), selector, acceptsUnlistedName);
      printLine(
          "Servers refuse every certificate with the %s %s."
              .formatted(revocation.coversHolder() ? "name" : "serial number", selector));
      if (acceptsUnlistedName || !revocation.coversHolder()) {
        printLine("Check that spelling: only offline/ lists all that was issued.");
      }
      return;
    }
    Revocation revocation = openOperations(cluster).revokeCertificates(selector);
    printRevocation(revocation.serialNumbers());
    if (revocation.coversHolder()) {
      printLine("Every other certificate that was issued to " + selector + " is refused too.");
    }
  }

  @Command(
      name = "revoke-superseded",
      description = "Revoke the certificates that 'renew' replaced.")
  void revokeSuperseded(@Mixin ClusterOption cluster) throws IOException {
    printRevocation(openOperations(cluster).revokeSupersededCertificates());
  }

  @Command(
      name = "add-authority",
      description = "Create a new authority key, trusted beside the old.")
  void addAuthority(@Mixin ClusterOption cluster) throws IOException {
    openOperations(cluster).addAuthority();
    printLine("Copy each tls-ca.pem to its host, then run 'offpay tls renew'.");
    printLine(cluster.getDirectory().describeOfflineChange());
  }

  @Command(name = "retire-authorities", description = "Trust only the newest authority key.")
  void retireAuthorities(@Mixin ClusterOption cluster) throws IOException {
    openOperations(cluster).retireOldAuthorities();
    printLine("Copy each tls-ca.pem to its host.");
  }

  private static CertificateOperations openOperations(ClusterOption cluster) {
    return new CertificateOperations(cluster.getDirectory());
  }

  private void printRevocation(List<String> serialNumbers) {
    printLine("Revoked " + serialNumbers.size() + " certificates.");
  }

  private void printLine(String line) {
    command.commandLine().getOut().println(line);
  }
}
