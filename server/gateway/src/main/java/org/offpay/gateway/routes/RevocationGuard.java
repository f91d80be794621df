package org.offpay.gateway.routes;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.gateway.banking.BankOperations;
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

  /** Fails unless a request may proceed. {@code serialNumber} is that of its client certificate. */
  CompletableFuture<?> checkCaller(Optional<BigInteger> serialNumber) {
    return bank.policies()
        .waitForFirstPoll()
        .thenRun(
            () -> {
              List<String> revoked = bank.context().requireRevocations().revokedCertificates();
              if (serialNumber.isPresent()
                  && revoked.stream()
                      .anyMatch(text -> new BigInteger(text, 16).equals(serialNumber.get()))) {
                throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    "client certificate " + serialNumber.get().toString(16) + " is revoked");
              }
            });
  }
}
