package org.offpay.cli.bank;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.claim.OpenWritePage;
import org.offpay.cli.bank.ReferenceSpellings.Match;
import org.offpay.protocol.OpenWriteType;

/**
 * The payouts that a restored bank keeps open instead of refusing them: all, or the listed ones.
 */
record OpenPayouts(boolean isRecovering, Set<Key> listed) {
  /** {@code wallet} is an id, or the reference of a wallet that was not registered. */
  record Key(Object wallet, String reference) {}

  static OpenPayouts readPayouts(BankSession bank) throws IOException {
    List<OpenWritePage> pages = bank.readWritePages();
    return new OpenPayouts(
        pages.stream().anyMatch(page -> Boolean.TRUE.equals(page.recovering())),
        pages.stream()
            .flatMap(page -> page.writes().stream())
            .filter(write -> write.type() == OpenWriteType.WITHDRAWAL)
            .map(
                write ->
                    new Key(
                        Objects.requireNonNullElse(write.wallet(), write.walletReference()),
                        write.reference()))
            .collect(Collectors.toSet()));
  }

  boolean staysOpen(Match row) {
    String reference = row.references().transactionReference();
    LookupResult found = row.found().result();
    return isRecovering
        || listed.contains(
            new Key(
                found == null ? row.references().walletReference() : found.wallet(), reference));
  }
}
