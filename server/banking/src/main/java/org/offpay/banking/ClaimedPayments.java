package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/**
 * Adds the signed payment, which a feed record has no room for, to the claims that a wallet has
 * paid or was paid. A seller who never scanned the payment, or a payer with an older store, learns
 * of it in no other way.
 */
final class ClaimedPayments {
  private static final int MAX_CONCURRENT_READS = 16;

  /** A page continues into other payers' claims, so the first one is small. */
  private static final int FIRST_SERIAL_LIMIT = 16;

  private final BankContext bank;
  private final Set<String> paymentIds;
  private final Queue<WalletId> unreadPayers;
  private final Map<String, SignedPayment> paymentsById = new ConcurrentHashMap<>();

  private ClaimedPayments(BankContext bank, List<LedgerEvent> payouts) {
    this.bank = bank;
    paymentIds = payouts.stream().map(LedgerEvent::reference).collect(Collectors.toSet());
    unreadPayers =
        new ConcurrentLinkedQueue<>(payouts.stream().map(LedgerEvent::wallet).distinct().toList());
  }

  /** Returns {@code events} of one wallet's statement, with the payments of its claims. */
  static CompletableFuture<List<LedgerEvent>> addPayments(
      BankContext bank, List<LedgerEvent> events) {
    List<LedgerEvent> payouts =
        events.stream().filter(event -> event.type() == EventType.COMPENSATION).toList();
    if (payouts.isEmpty() || !bank.isRestored()) {
      return completedFuture(events);
    }
    ClaimedPayments claimed = new ClaimedPayments(bank, payouts);
    return Futures.collectResults(
            Stream.generate(claimed::readNextPayer).limit(MAX_CONCURRENT_READS).toList())
        .thenApply(unused -> events.stream().map(claimed::addPayment).toList());
  }

  private CompletableFuture<Done> readNextPayer() {
    WalletId payer = unreadPayers.poll();
    return payer == null ? completedFuture(new Done()) : readClaims(payer, 0, FIRST_SERIAL_LIMIT);
  }

  private CompletableFuture<Done> readClaims(WalletId payer, long fromSerial, int serialLimit) {
    return bank.ledger()
        .callHomeShard(payer, new ListRestoreClaims(payer, fromSerial, serialLimit))
        .thenComposeAsync(
            page -> {
              long nextSerial = fromSerial;
              for (RestoreClaim claim : page.claims()) {
                SignedPayment signed = SignedPayment.decode(claim.signedPayment());
                if (!signed.payment().payer().equals(payer)) {
                  return readNextPayer();
                }
                String paymentId = signed.payment().computeId().toString();
                if (paymentIds.contains(paymentId)) {
                  paymentsById.put(paymentId, signed);
                }
                nextSerial = signed.payment().serial() + 1;
              }
              return page.claims().isEmpty()
                  ? readNextPayer()
                  : readClaims(
                      payer,
                      nextSerial,
                      Math.min(4 * serialLimit, ListRestoreClaims.MAX_SERIAL_LIMIT));
            },
            bank.workers());
  }

  private LedgerEvent addPayment(LedgerEvent event) {
    SignedPayment signed = paymentsById.get(event.reference());
    if (event.type() != EventType.COMPENSATION
        || signed == null
        || !signed.payment().payer().equals(event.wallet())
        || !signed.payment().payee().wallet().equals(event.recipient())) {
      return event;
    }
    return new LedgerEvent(
        event.shard(),
        event.position(),
        event.timeMillis(),
        event.type(),
        event.wallet(),
        event.amount(),
        event.recipient(),
        event.reference(),
        signed,
        null,
        null);
  }
}
