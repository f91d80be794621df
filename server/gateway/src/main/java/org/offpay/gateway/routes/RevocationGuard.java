package org.offpay.gateway.routes;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.banking.BankOperations;
import org.offpay.ledgerclient.LedgerClient;

/**
 * Keeps a gateway from signing or authorizing with the keys and certificates that it started with,
 * and applies the revocations that it knows only from other nodes than those of shard 0.
 */
final class RevocationGuard {
  private final BankOperations bank;

  RevocationGuard(BankOperations bank) {
    this.bank = bank;
    LedgerClient ledger = bank.context().ledger();
    ledger.getDocuments().acceptProvisionalCopies(ledger.getTopologyWatcher());
  }

  /** Fails unless a request may proceed. {@code revocationNumbers} are its client certificate's. */
  CompletableFuture<?> checkCaller(Set<BigInteger> revocationNumbers) {
    return bank.policies()
        .waitForFirstPoll()
        .thenRun(
            () ->
                requireUnrevoked(
                    revocationNumbers, bank.context().requireRevocations().revokedCertificates()));
  }

  static void requireUnrevoked(Set<BigInteger> revocationNumbers, List<String> revoked) {
    if (!revocationNumbers.isEmpty()
        && revoked.stream()
            .anyMatch(text -> revocationNumbers.contains(new BigInteger(text, 16)))) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "the client certificate is revoked");
    }
  }
}
