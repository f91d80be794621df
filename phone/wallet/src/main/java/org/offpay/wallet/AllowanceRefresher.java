package org.offpay.wallet;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.client.WalletClient;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;

/** Brings the stored allowances and their tickets into line with the bank's. */
record AllowanceRefresher(Device device, WalletClient client) {
  /** Stores the bank's list, of which {@code firstPage} was read at {@code bankTimeMillis}. */
  void storeList(AllowancePage firstPage, long bankTimeMillis) throws IOException {
    Set<AllowanceId> listedIds = new HashSet<>();
    for (Long nextSerial = storePage(firstPage, listedIds); nextSerial != null; ) {
      long fromSerial = nextSerial;
      nextSerial = storePage(client.execute(calls -> calls.listAllowances(fromSerial)), listedIds);
    }
    device.updateStore(
        rows -> {
          new EpochRollback(rows).deleteLostAllowances(listedIds);
          new EpochRollback(rows).deleteLostLoads(listedIds, bankTimeMillis);
          new StoredAccount(device, rows).deleteRetiredAllowances(listedIds, bankTimeMillis);
        });
  }

  /** The stored list equals the bank's, perhaps because a refused key has emptied it. */
  void confirmList(long bankTimeMillis) {
    device.updateStore(
        rows ->
            new EpochRollback(rows)
                .deleteLostLoads(
                    Schema.ALLOWANCES
                        .scanAll(rows)
                        .map(record -> record.getTerms().id())
                        .collect(Collectors.toSet()),
                    bankTimeMillis));
  }

  /** Makes a call only for an allowance whose tickets are missing or under an old key. */
  void refreshTickets() throws IOException {
    for (Allowance terms :
        device
            .store()
            .runTransaction(
                rows ->
                    new TicketBooks(device, rows)
                        .planRefresh(
                            Boolean.TRUE.equals(Schema.BANK_INFO.get(rows).sealingTickets())))) {
      try {
        IssuedAllowance issued = client.execute(calls -> calls.getAllowance(terms.firstSerial()));
        device.updateStore(rows -> new TicketBooks(device, rows).storeBook(issued));
      } catch (ApiException e) {
        // The allowance is for another key, or a restore has lost it.
        if (!e.hasCode(ErrorCode.NOT_FOUND)) {
          throw e;
        }
      }
    }
  }

  private @Nullable Long storePage(AllowancePage page, Set<AllowanceId> listedIds) {
    device.updateStore(
        rows -> page.allowances().forEach(new StoredAccount(device, rows)::storeListedAllowance));
    page.allowances()
        .forEach(usage -> listedIds.add(usage.allowance().signedAllowance().allowance().id()));
    return page.nextSerial();
  }
}
