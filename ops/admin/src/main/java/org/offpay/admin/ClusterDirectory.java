package org.offpay.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.ledgerclient.document.ForeignCaches;
import org.offpay.protocol.keys.RestoreEpoch;

/** The directory that {@code offpay init} writes, identified by its {@code cluster.json}. */
public record ClusterDirectory(Path configFile) {
  public static ClusterDirectory of(Path directory) {
    return new ClusterDirectory(directory.resolve(FileNames.CLUSTER_CONFIG));
  }

  public Path getPath() {
    return requireNonNull(configFile.toAbsolutePath().getParent());
  }

  public Path getOperatorDirectory() {
    return getPath().resolve(FileNames.OPERATOR_DIRECTORY);
  }

  public Path getOfflineDirectory() {
    return getPath().resolve(FileNames.OFFLINE_DIRECTORY);
  }

  /** Returns the offline directory, or fails with the instruction to put it back. */
  public Path requireOfflineDirectory() {
    if (!Files.isDirectory(getOfflineDirectory())) {
      throw new IllegalStateException(
          getOfflineDirectory()
              + " is missing: copy it back from offline storage for this command");
    }
    return getOfflineDirectory();
  }

  /** Returns the notice for a command that has written what a restore needs. */
  public String describeOfflineChange() {
    return getOfflineDirectory()
        + " has changed: replace its copy in offline storage, which a restore needs.";
  }

  public Path getServerDirectory(ServerId server) {
    return server.isNode()
        ? FileNames.getNodeDirectory(getPath(), server.index())
        : FileNames.getGatewayDirectory(getPath(), server.index());
  }

  public ClusterConfig readConfig() {
    return ClusterConfig.read(configFile);
  }

  public Topology readTopology() {
    return readConfig().topology();
  }

  public void writeTopology(Topology topology) throws IOException {
    ClusterConfig config = readConfig();
    ConfigCodec.write(
        configFile,
        new ClusterConfig(
            config.clusterId(), config.rootPublicKey(), config.replicaCount(), topology));
  }

  /** Returns the nodes, then the gateways. */
  public List<ServerId> listServers() {
    return ServerId.listServers(readTopology());
  }

  /** After a restore, the new files are copied over those of the old cluster. */
  void renameForeignCaches() {
    Path operatorDirectory = getOperatorDirectory();
    byte[] clusterId = readConfig().clusterId().getBytes(UTF_8);
    try {
      if (Files.isDirectory(operatorDirectory)) {
        ForeignCaches.renameFiles(
            operatorDirectory, operatorDirectory, clusterId, this::hasRestoredKeyRing);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Credentials from {@code tls issue} have no key ring. */
  private boolean hasRestoredKeyRing() {
    Path directory = getOperatorDirectory();
    return Files.exists(FileNames.getInitialDocumentFile(directory, KeyRingDocument.NAME))
        && !RestoreEpoch.listEpochs(
                KeyRingDocument.TYPE.readInitialValue(directory).decodeRing().publicKeys())
            .isEmpty();
  }
}
