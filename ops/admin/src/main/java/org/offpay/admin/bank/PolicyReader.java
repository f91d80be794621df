package org.offpay.admin.bank;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.offpay.admin.GatewayClients;
import org.offpay.api.ApiException;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.Topology.Gateway;

/** Reads the policy for a command, which must also work while the policy's shard is down. */
public final class PolicyReader {
  private static final Duration CACHE_TIMEOUT = Duration.ofSeconds(3);

  private PolicyReader() {}

  /**
   * Returns nothing if no gateway is reachable, or the first reachable one cannot read the policy.
   */
  public static Optional<VersionedPolicy> readCommitted(GatewayClients gateways) {
    List<Gateway> candidates = new ArrayList<>(gateways.listBankGateways());
    Collections.shuffle(candidates);
    for (Gateway gateway : candidates) {
      try (ApiClient client = gateways.selectGateway(gateway.id()).createBankClient()) {
        return Optional.of(client.execute(BankCalls.getPolicy()));
      } catch (IOException unreachable) {
        // The next gateway may answer.
      } catch (ApiException unavailable) {
        break;
      }
    }
    return Optional.empty();
  }

  /**
   * Asks every gateway, because one that missed a change of currency would scale amounts wrongly.
   */
  public static Optional<VersionedPolicy> readNewestCached(GatewayClients gateways) {
    return gateways.listBankGateways().parallelStream()
        .flatMap(gateway -> readCached(gateways.selectGateway(gateway.id())).stream())
        .max(Comparator.comparingLong(VersionedPolicy::version));
  }

  private static Optional<VersionedPolicy> readCached(GatewayClients gateway) {
    try (ApiClient client = gateway.createBankClient().withResponseTimeout(CACHE_TIMEOUT)) {
      return Optional.of(client.execute(BankCalls.getCachedPolicy()));
    } catch (IOException | ApiException e) {
      return Optional.empty();
    }
  }
}
