package org.offpay.wallet;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.SyncClient;
import org.offpay.client.WalletClient;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.VerdictSubject;

/** Uploads a wallet's own packets and stores their verdicts. */
record PaymentUploader(Wallet wallet, SyncClient client, AllowanceRefresher allowances) {
  /** Uploads each of {@code records} once, and returns those that got a verdict. */
  List<PaymentRecord> uploadPayments(List<PaymentRecord> records) throws IOException {
    WalletSync sync = new WalletSync(wallet, allowances, WalletSync.Goal.VERDICTS);
    sync.run(client, records.stream().map(PaymentRecord::packet).collect(toList()));
    List<PaymentRecord> decided = new ArrayList<>(sync.listChangedPayments());
    // A payment whose ticket the bank refused now has an HPKE packet.
    List<PaymentRecord> resealed =
        decided.stream().filter(PaymentRecord::awaitsVerdict).collect(toList());
    if (decided.removeIf(PaymentRecord::awaitsVerdict)) {
      decided.addAll(uploadPayments(resealed));
    }
    return decided;
  }

  /**
   * Uploads the payments that this payee has declined, so that she can refund them. Otherwise their
   * amounts would stay in the payers' escrow until the deadline. No relay ever gets these packets.
   * A frozen wallet cannot refund, so it uploads none.
   */
  void uploadDeclinedPayments(WalletClient walletClient) throws IOException {
    Device device = wallet.getDevice();
    List<PaymentRecord> declined =
        device.store().runTransaction(rows -> new PaymentHistory(rows).listReturnable());
    if (declined.isEmpty()) {
      return;
    }
    Balance funds = walletClient.execute(calls -> calls.getBalance(Consistency.AVAILABLE));
    if (Boolean.TRUE.equals(funds.frozen())) {
      return;
    }
    WalletSync sync = new WalletSync(wallet, allowances, WalletSync.Goal.VERDICTS);
    sync.run(client, declined.stream().map(PaymentRecord::packet).collect(toList()));
    Set<VerdictSubject> decided =
        sync.listVerdicts().stream().map(Verdict::subject).collect(toSet());
    // A declined payment stores no verdict but a receipt, so any other only ends its uploads.
    device.updateStore(
        rows -> {
          PaymentHistory history = new PaymentHistory(rows);
          for (PaymentRecord record : history.listReturnable()) {
            if (decided.contains(record.computeId())
                || decided.contains(PacketDigest.compute(record.packet()))) {
              history.putPayment(record.withPacket(new byte[0], record.uploadDeadlineMillis()));
            }
          }
        });
  }

  /**
   * Uploads the unloads that await a verdict.
   *
   * @throws IOException if one is still undecided
   */
  void completeUnloads() throws IOException {
    uploadPayments(listPendingUnloads());
    if (!listPendingUnloads().isEmpty()) {
      throw new IOException("the bank has not yet returned the unloaded money; synchronize later");
    }
  }

  List<PaymentRecord> listPendingUnloads() {
    return wallet.listPendingPayments().stream()
        .filter(record -> record.direction() == Direction.UNLOADED)
        .collect(toList());
  }
}
