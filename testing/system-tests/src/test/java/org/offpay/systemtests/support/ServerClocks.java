package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.data.Offset;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.Address;
import org.offpay.localcluster.LocalCluster;

/** Steps the wall clocks of a cluster's servers through the {@link ClockSkewAgent}. */
public record ServerClocks(LocalCluster cluster) {
  public static final Offset<Long> TOLERANCE_MILLIS =
      Offset.offset(Duration.ofMinutes(10).toMillis());

  /** Restarts every server with the agent. */
  public void restartServers(Duration offset) throws IOException {
    cluster.getServers().stopAll();
    restartServers(cluster.getServers().listServers(), offset);
  }

  /** Kills those of {@code servers} that are running, and starts all of them with the agent. */
  public void restartServers(List<ServerId> servers, Duration offset) throws IOException {
    for (ServerId server : servers) {
      cluster.killServer(server);
      Path serverDirectory = cluster.getDirectory().getServerDirectory(server);
      cluster
          .getServers()
          .startServer(server, List.of(ClockSkewAgent.createJavaOption(serverDirectory, offset)));
    }
    cluster.getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
  }

  /** Like {@link #restartServers}, but the nodes forget their boot time, as after a reboot. */
  public void rebootServers(Duration offset) throws IOException {
    cluster.getServers().stopAll();
    for (ServerId server : cluster.getServers().listServers()) {
      Files.deleteIfExists(cluster.getDataDirectory(server).resolve("clock.json"));
    }
    restartServers(offset);
  }

  public void stepClocks(List<ServerId> servers, Duration offset) throws IOException {
    for (ServerId server : servers) {
      stepClock(
          cluster.getDirectory().getServerDirectory(server),
          server.getMonitoringAddress(cluster.getDirectory().readTopology()),
          offset);
    }
  }

  /** Returns once the process reports the new time. */
  public static void stepClock(Path agentDirectory, Address monitoringAddress, Duration offset)
      throws IOException {
    ClockSkewAgent.setOffset(agentDirectory, offset);
    URI uri = URI.create("http://" + monitoringAddress + "/health");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(uri.toURL().openConnection().getDate())
                .isCloseTo(System.currentTimeMillis() + offset.toMillis(), TOLERANCE_MILLIS));
  }
}
