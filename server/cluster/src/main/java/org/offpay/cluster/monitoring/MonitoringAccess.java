package org.offpay.cluster.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.protocol.crypto.Sha256;

/**
 * The bearer tokens that a monitoring port accepts, as hexadecimal SHA-256 digests, so that a
 * server's directory contains no token.
 *
 * @param metricsTokenDigests of the tokens that may read every path
 * @param probeTokenDigests of the tokens that may read only {@code /health} and {@code /ready}
 */
public record MonitoringAccess(List<String> metricsTokenDigests, List<String> probeTokenDigests) {
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

  public MonitoringAccess {
    metricsTokenDigests.forEach(digest -> checkDigest("metrics_token_digests", digest));
    probeTokenDigests.forEach(digest -> checkDigest("probe_token_digests", digest));
  }

  /** Reads the file in {@code directory}. If there is none, the result accepts no token. */
  public static MonitoringAccess read(Path directory) {
    Path file = directory.resolve(FileNames.MONITORING_ACCESS);
    return Files.exists(file)
        ? ConfigCodec.read(file, MonitoringAccess.class)
        : new MonitoringAccess(List.of(), List.of());
  }

  /** Returns an instance that accepts exactly these two tokens. */
  public static MonitoringAccess of(String metricsToken, String probeToken) {
    return new MonitoringAccess(
        List.of(computeDigest(metricsToken)), List.of(computeDigest(probeToken)));
  }

  public void write(Path directory) throws IOException {
    ConfigCodec.write(directory.resolve(FileNames.MONITORING_ACCESS), this);
  }

  /** Returns an instance that also accepts the tokens of {@code other}. */
  public MonitoringAccess withTokensOf(MonitoringAccess other) {
    return new MonitoringAccess(
        Stream.concat(metricsTokenDigests.stream(), other.metricsTokenDigests.stream()).toList(),
        Stream.concat(probeTokenDigests.stream(), other.probeTokenDigests.stream()).toList());
  }

  public boolean isMetricsToken(String token) {
    return metricsTokenDigests.contains(computeDigest(token));
  }

  boolean isProbeToken(String token) {
    return probeTokenDigests.contains(computeDigest(token));
  }

  /** The duration of a comparison of digests reveals nothing about a random 256-bit token. */
  private static String computeDigest(String token) {
    return HexFormat.of().formatHex(Sha256.computeDigest(token.getBytes(UTF_8)));
  }

  private static void checkDigest(String field, String digest) {
    // The value is not quoted, because it may be a token that was pasted by mistake.
    if (!DIGEST.matcher(digest).matches()) {
      throw new IllegalArgumentException(
          "each element of " + field + " must be 64 lower-case hexadecimal digits");
    }
  }
}
