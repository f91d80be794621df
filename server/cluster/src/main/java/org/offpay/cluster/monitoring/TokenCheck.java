package org.offpay.cluster.monitoring;

import com.sun.net.httpserver.HttpExchange;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.FileNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes the requests to a monitoring port by their bearer token (RFC 6750). Thread-safe. */
final class TokenCheck {
  private static final Logger logger = LoggerFactory.getLogger(TokenCheck.class);
  private static final Pattern HEADER = Pattern.compile("(?i)^Bearer +(\\S+)$");
  private static final Pattern QUERY = Pattern.compile("(?:^|&)access_token=([^&]+)");

  /** What a request's token may read. */
  enum Scope {
    NONE,
    PROBE,
    METRICS
  }

  private final Path directory;
  private MonitoringAccess lastValidAccess;
  private boolean isFileValid = true;

  /** Throws a {@link ConfigException} if the file in the server's {@code directory} is invalid. */
  TokenCheck(Path directory) {
    this.directory = directory;
    lastValidAccess = MonitoringAccess.read(directory);
    if (lastValidAccess.metricsTokenDigests().isEmpty()) {
      logger.warn(
          "No token can read /metrics: run 'offpay monitoring rotate-tokens' and copy {} to {}",
          FileNames.MONITORING_ACCESS,
          directory);
    }
  }

  Scope getScope(HttpExchange exchange) {
    MonitoringAccess access = reloadAccess();
    Optional<String> headerToken =
        findToken(HEADER, exchange.getRequestHeaders().getFirst("Authorization"));
    if (headerToken.filter(access::isMetricsToken).isPresent()) {
      return Scope.METRICS;
    }
    // Some load balancers cannot set a header. URLs are often logged, so only this token may be in
    // one.
    Optional<String> token =
        headerToken.or(() -> findToken(QUERY, exchange.getRequestURI().getRawQuery()));
    return token.filter(access::isProbeToken).isPresent() ? Scope.PROBE : Scope.NONE;
  }

  /** A file that is being copied may be incomplete, which must not fail a liveness probe. */
  private synchronized MonitoringAccess reloadAccess() {
    try {
      lastValidAccess = MonitoringAccess.read(directory);
      isFileValid = true;
    } catch (ConfigException e) {
      if (isFileValid) {
        logger.error("The previous monitoring tokens stay in use: {}", e.getMessage());
      }
      isFileValid = false;
    }
    return lastValidAccess;
  }

  private static Optional<String> findToken(Pattern pattern, @Nullable String text) {
    return Optional.ofNullable(text)
        .map(pattern::matcher)
        .filter(Matcher::find)
        .map(match -> match.group(1));
  }
}
