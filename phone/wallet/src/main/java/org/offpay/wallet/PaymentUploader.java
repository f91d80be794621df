package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.offpay.client.SyncClient;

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
