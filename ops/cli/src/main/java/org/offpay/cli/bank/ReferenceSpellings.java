package org.offpay.cli.bank;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.Validation;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupResult;
import org.offpay.client.BankCalls;

/**
 * Finds the spelling under which the ledger knows a row's references. The API takes them byte for
 * byte, but imports before release 0.7.0 converted them to NFC, so a row may be applied under
 * either.
 */
final class ReferenceSpellings {
  /** The references to send for a row, and what the ledger holds under them. */
  record Match(Lookup references, BatchItem<LookupResult> found) {
    /** Returns whether the wallet is unregistered, and could be registered under two spellings. */
    boolean isAmbiguous() {
      return found.result() == null && findNormalForm(references.walletReference()).isPresent();
    }

    /** A registered wallet is never replaced by another one. */
    private boolean supersedes(Match other) {
      return countKnownReferences() > other.countKnownReferences()
          && (other.found.result() == null
              || references.walletReference().equals(other.references.walletReference()));
    }

    private int countKnownReferences() {
      LookupResult result = found.result();
      if (result == null) {
        return 0;
      }
      return result.transaction() == null ? 1 : 2;
    }
  }

  private ReferenceSpellings() {}

  /** Looks up each row. It keeps its own spelling unless the ledger knows more of another. */
  static List<Match> findMatches(BankSession bank, List<Lookup> rows) throws IOException {
    List<Lookup> spellings =
        rows.stream().flatMap(ReferenceSpellings::listSpellings).distinct().toList();
    Map<Lookup, Match> matches = new HashMap<>();
    for (int start = 0; start < spellings.size(); start += rows.size()) {
      List<Lookup> batch =
          spellings.subList(start, Math.min(start + rows.size(), spellings.size()));
      var answers = bank.executeBatch(BankCalls.lookUpBatch(batch)).iterator();
      batch.forEach(lookup -> matches.put(lookup, new Match(lookup, answers.next())));
    }
    return rows.stream()
        .map(
            row ->
                listSpellings(row)
                    .map(spelling -> requireNonNull(matches.get(spelling)))
                    .reduce((best, next) -> next.supersedes(best) ? next : best)
                    .orElseThrow())
        .toList();
  }

  /** Returns the spelling under which each wallet is registered. */
  static List<String> findWalletReferences(BankSession bank, List<String> references)
      throws IOException {
    if (references.stream().allMatch(reference -> listForms(reference).count() == 1)) {
      return references;
    }
    return findMatches(
            bank,
            references.stream()
                .map(
                    reference ->
                        new Lookup(reference, WalletImportFormat.OPENING_BALANCE_REFERENCE))
                .toList())
        .stream()
        .map(match -> match.references().walletReference())
        .toList();
  }

  /** Returns whether an ambiguous match may be a wallet that a restore has lost. */
  static boolean hasLostSpelling(BankSession bank, List<Match> matches) throws IOException {
    return matches.stream().anyMatch(Match::isAmbiguous) && RecoveryItems.isRecovering(bank);
  }

  /** Returns the spelling that earlier imports sent, if it is another one. */
  static Optional<String> findNormalForm(String reference) {
    return listForms(reference).skip(1).findFirst();
  }

  private static Stream<Lookup> listSpellings(Lookup row) {
    return listForms(row.walletReference())
        .flatMap(
            wallet ->
                listForms(row.transactionReference())
                    .map(transaction -> new Lookup(wallet, transaction)));
  }

  private static Stream<String> listForms(String reference) {
    String normalized = Normalizer.normalize(reference, Normalizer.Form.NFC);
    return normalized.equals(reference)
            || normalized.getBytes(UTF_8).length > Validation.MAX_REFERENCE_BYTES
        ? Stream.of(reference)
        : Stream.of(reference, normalized);
  }
}
