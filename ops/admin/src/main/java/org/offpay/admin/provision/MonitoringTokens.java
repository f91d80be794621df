package org.offpay.admin.provision;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.monitoring.MonitoringAccess;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.crypto.SecretBytes;

/**
 * The bearer tokens of the monitoring ports. Each is a file without other content, as Prometheus
 * and Kubernetes secrets expect; the prefix of a token names its scope and format version.
 */
public final class MonitoringTokens {
  private static final String METRICS_SCOPE = "metrics";
  private static final String PROBE_SCOPE = "probe";

  private final ClusterDirectory cluster;
  private final Path directory;

  public MonitoringTokens(ClusterDirectory cluster) {
    this.cluster = cluster;
    directory = cluster.getPath().resolve(FileNames.MONITORING_TOKEN_DIRECTORY);
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the token for every path, or nothing if the cluster directory has none. */
  public Optional<String> findMetricsToken() {
    return Files.exists(directory.resolve(METRICS_SCOPE))
        ? Optional.of(readToken(METRICS_SCOPE))
        : Optional.empty();
  }

  /** Upgrades a directory of release 0.1.0, which has no tokens. */
  public void createTokensIfAbsent() throws IOException {
    if (findMetricsToken().isEmpty()) {
      rotateTokens();
    }
  }

  /** Writes new tokens, which each server's directory accepts as well as the earlier ones. */
  public void rotateTokens() throws IOException {
    String metricsToken = generateToken(METRICS_SCOPE);
    String probeToken = generateToken(PROBE_SCOPE);
    // In this order, the token files are valid after an interruption at any step.
    distributeAccess(
        (findMetricsToken().isPresent() ? readCurrentAccess() : MonitoringAccess.read(directory))
            .withTokensOf(MonitoringAccess.of(metricsToken, probeToken)));
    DurableFiles.write(directory.resolve(PROBE_SCOPE), probeToken.getBytes(UTF_8));
    DurableFiles.write(directory.resolve(METRICS_SCOPE), metricsToken.getBytes(UTF_8));
  }

  /** Makes each server's directory accept only the newest tokens. */
  public void retireOldTokens() throws IOException {
    distributeAccess(MonitoringAccess.of(readToken(METRICS_SCOPE), readToken(PROBE_SCOPE)));
  }

  /** Makes the directory of a new server accept the current tokens. */
  void copyAccess(Path serverDirectory) throws IOException {
    readCurrentAccess().write(serverDirectory);
  }

  /** A list that is derived from a missing or outdated one would lack the tokens in use. */
  private MonitoringAccess readCurrentAccess() {
    MonitoringAccess access = MonitoringAccess.read(directory);
    if (findMetricsToken().filter(access::isMetricsToken).isEmpty()) {
      throw new ConfigException(
          "%s lacks the token '%s' or a %s that lists it: copy the whole directory from the operator who last created tokens"
              .formatted(directory, METRICS_SCOPE, FileNames.MONITORING_ACCESS));
    }
    return access;
  }

  private void distributeAccess(MonitoringAccess access) throws IOException {
    access.write(directory);
    for (ServerId server : cluster.listServers()) {
      Path serverDirectory = cluster.getServerDirectory(server);
      if (Files.isDirectory(serverDirectory)) {
        access.write(serverDirectory);
      }
    }
  }

  private String readToken(String scope) {
    Path file = directory.resolve(scope);
    String token = new String(ConfigCodec.readBytes(file), UTF_8).strip();
    if (!token.matches(getPrefix(scope) + "[0-9a-f]{64}")) {
      throw new ConfigException(
          file + ": expected " + getPrefix(scope) + " and 64 hexadecimal digits");
    }
    return token;
  }

  private static String generateToken(String scope) {
    return getPrefix(scope)
        + HexFormat.of().formatHex(SecretBytes.generate(new SecureRandom()).exposeBytes());
  }

  private static String getPrefix(String scope) {
    return "offpay_" + scope + "_v1_";
  }
}
