package org.offpay.cli.keys;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.KeyOperations;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.crypto.keyring.KeyEntry;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.protocol.keys.KeyCertificate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code offpay keys}. Each subcommand prints the resulting key ring. */
@Command(
    name = "keys",
    description = "List, rotate, revoke and share the bank's online keys, and protect key files.",
    subcommands = {ProtectCommand.class, ProtectCommand.Unprotect.class})
public final class KeysCommand {
  private record KeyRow(String kind, int id, String state, @Nullable Long expiresAtMillis) {}

  private record Listing(String bankId, long version, List<KeyRow> keys) {}

  @Command(
      name = "list",
      description = "Show the bank id, and every key with its state and expiry.")
  void listKeys(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      printRing(output, new KeyOperations(admin).fetchRing(), "");
    }
  }

  @Command(
      name = "rotate",
      description = "Replace active keys. Old packets still open and old receipts stay identical.")
  void rotateKeys(
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "KIND", arity = "1..*", description = "${COMPLETION-CANDIDATES}.")
          Set<KeyKind> kinds) {
    runOperation(cluster, output, operations -> operations.rotateKeys(kinds));
  }

  @Command(
      name = "revoke",
      description = "Permanently withdraw trust from a key that has been rotated.")
  void revokeKey(
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "KIND", description = "signing, sealing or enrolment.") KeyKind kind,
      @Parameters(paramLabel = "ID", description = "The id that 'list' shows.") int id) {
    runOperation(cluster, output, operations -> operations.revokeKey(kind, id));
  }

  @Command(
      name = "share",
      description = "Let the nodes of a cluster from before release 0.8.0 sign verdicts.")
  void shareKeys(@Mixin ClusterOption cluster, @Mixin OutputOption output) throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      KeyOperations operations = new KeyOperations(admin);
      List<Path> files = operations.shareWithNodes();
      String notice =
          files.isEmpty()
              ? "The key ring already has every node.\n"
              : files.stream()
                  .map(file -> "  " + file + "\n")
                  .collect(
                      joining(
                          "",
                          "Copy each of these files to its node's directory; the node needs no restart:\n",
                          admin.getDirectory().describeOfflineChange()));
      printRing(output, operations.fetchRing(), notice);
    }
  }

  private static void runOperation(
      ClusterOption cluster, OutputOption output, Function<KeyOperations, KeyRing> operation) {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      printRing(
          output,
          operation.apply(new KeyOperations(admin)),
          admin.getDirectory().describeOfflineChange());
    }
  }

  private static void printRing(OutputOption output, KeyRing ring, String notice) {
    List<KeyRow> rows =
        ring.entries().stream()
            .sorted(Comparator.comparing(KeyEntry::kind))
            .map(
                key ->
                    new KeyRow(
                        key.kind().toString(),
                        key.id(),
                        key.state().toString(),
                        ring.findCertificate(key).map(KeyCertificate::notAfterMillis).orElse(null)))
            .toList();
    TextTable table = new TextTable("KIND", "ID", "STATE", "EXPIRES");
    for (KeyRow row : rows) {
      Long expiresAtMillis = row.expiresAtMillis();
      table.addRow(
          row.kind(),
          row.id(),
          row.state(),
          expiresAtMillis == null
              ? "-"
              : Instant.ofEpochMilli(expiresAtMillis).truncatedTo(ChronoUnit.SECONDS));
    }
    output.printResult(
        new Listing(ring.getBankId().toString(), ring.version(), rows),
        "Bank id " + ring.getBankId() + "\n\n" + table + "\n" + notice);
  }
}
