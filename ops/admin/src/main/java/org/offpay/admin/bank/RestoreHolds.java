package org.offpay.admin.bank;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimStanding;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.api.claim.OpenWritePage;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.BusinessDayList;
import org.offpay.client.BankCalls;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.WalletId;

/**
 * Why a restore keeps a day's payouts from being made. A restored balance includes every lost debit
 * until that is applied again, so paying from it before then pays the same money twice.
 */
record RestoreHolds(@Nullable String causeForAll, Map<WalletId, String> causesByWallet) {
  static RestoreHolds readHolds(BankSession bank, BusinessDay day, boolean sweeps)
      throws IOException {
    BusinessDayList.LatestRestore restore = bank.execute(BankCalls.listDays()).restore();
    if (restore == null) {
      return new RestoreHolds(null, Map.of());
    }
    if (!restore.payoutsRepeated()) {
      return new RestoreHolds(
          "the restore at %s may have lost payouts: run 'offpay bank day repeat-payouts' first"
              .formatted(Instant.ofEpochMilli(restore.restoredAtMillis())),
          Map.of());
    }
    if (!sweeps
        && day.toMillis() > restore.restoredAtMillis()
        && day.fromMillis() < restore.recoveryEndMillis()) {
      return new RestoreHolds(
          "net can include sales that were paid out before the restore and have settled again: pay this day with --sweep",
          Map.of());
    }
    return new RestoreHolds(null, readOpenDebits(bank));
  }

  @Nullable String findCause(WalletId wallet) {
    return causeForAll != null ? causeForAll : causesByWallet.get(wallet);
  }

  private static Map<WalletId, String> readOpenDebits(BankSession bank) throws IOException {
    Map<WalletId, String> causes = new HashMap<>();
    for (Claim claim : bank.readClaims()) {
      if (claim.paidAtMillis() == null && claim.standing() == ClaimStanding.PAYABLE) {
        causes.put(
            claim.payer(),
            "the wallet owes claim " + claim.paymentId() + "; see 'offpay bank claims list'");
      }
    }
    for (OpenWritePage page : bank.readWritePages()) {
      for (OpenWriteDetails write : page.writes()) {
        WalletId wallet = isDebit(write.type()) ? findWallet(bank, write) : null;
        if (wallet != null) {
          causes.put(
              wallet,
              "the wallet's %s %s is open; see 'offpay bank claims writes'"
                  .formatted(ApiJson.formatEnum(write.type()), write.reference()));
        }
      }
    }
    return causes;
  }

  private static boolean isDebit(OpenWriteType type) {
    return switch (type) {
      case WITHDRAWAL, TRANSFER, CHARGEBACK, ADVANCE, REFUND -> true;
      default -> false;
    };
  }

  /** A write names its wallet by reference if it was sent before the repeated registration. */
  private static @Nullable WalletId findWallet(BankSession bank, OpenWriteDetails write)
      throws IOException {
    String reference = write.walletReference();
    return reference == null
        ? write.wallet()
        : bank.findByReference(reference).map(WalletDetails::wallet).orElse(null);
  }
}
