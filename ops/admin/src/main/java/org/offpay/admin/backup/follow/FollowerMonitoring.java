package org.offpay.admin.backup.follow;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.Optional;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.provision.MonitoringTokens;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.monitoring.DiskMetrics;
import org.offpay.cluster.monitoring.MonitoringServer;

/** The monitoring port of a {@link BackupFollower}. It accepts the cluster's monitoring tokens. */
public final class FollowerMonitoring {
  private static final double MAX_READY_LAG_SECONDS = 30;

  private FollowerMonitoring() {}

  public static MonitoringServer startServer(
      Address address, ClusterDirectory cluster, BackupDirectory backup, BackupFollower follower)
      throws IOException {
    PrometheusMeterRegistry registry = MonitoringServer.createRegistry();
    Gauge.builder("offpay.backup.lag", follower::getLagSeconds)
        .baseUnit("seconds")
        .description("The age of the oldest receipt that a restore could lose")
        .register(registry);
    DiskMetrics.registerGauges(registry, backup.path());
    return MonitoringServer.start(
        address,
        new MonitoringTokens(cluster).getDirectory(),
        registry,
        () ->
            follower.getLagSeconds() <= MAX_READY_LAG_SECONDS
                ? Optional.empty()
                : Optional.of("the backup lags by more than " + MAX_READY_LAG_SECONDS + " s"));
  }
}
