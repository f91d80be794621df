package org.offpay.admin.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.fraud.RejectedPaymentPage;
import org.offpay.api.history.EventType;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/**
 * One search for payments through a wallet that is their payer or payee. It works without
 * unreachable shards, and reports a payment as absent only after it has read everything.
 */
public final class PaymentSearch {
  private static final Pattern SERIAL = Pattern.compile("[0-9]{1,16}");

  /** Pages abbreviate an id with an ellipsis, which is copied along with it. */
  private static final Pattern ID_PREFIX = Pattern.compile("(\\p{XDigit}{8,64})(…|\\.{3})?");

  /** From 64 bits on, the first match is taken as the only one. */
  private static final int UNIQUE_PREFIX_LENGTH = 16;

  private final BankSession bank;
  private final long deadlineNanos;
  private final Set<String> gaps = new TreeSet<>();

  /**
   * A payment that the ledger refers to.
   *
   * @param details null if only a refund or compensation of it is on record
   */
  public record Match(String paymentId, @Nullable PaymentDetails details) {}

  /** After {@code timeout}, each list is read only as far as its first page. */
  public PaymentSearch(BankSession bank, Duration timeout) {
    this.bank = bank;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns the reasons why the results so far may be incomplete. */
  public List<String> listGaps() {
    return List.copyOf(gaps);
  }

  /**
   * Finds the payment with the id or id prefix {@code text}, or the wallet's own with that serial.
   */
  public Match findPayment(WalletId wallet, String text) throws IOException {
    Matcher id = ID_PREFIX.matcher(text);
    if (SERIAL.matcher(text).matches() && Long.parseLong(text) <= Validation.MAX_AMOUNT) {
      return findByDigits(wallet, text, id.matches());
    }
    if (id.matches()) {
      return findById(wallet, id.group(1).toLowerCase(Locale.ROOT));
    }
    throw new IllegalArgumentException(
        "'"
            + Validation.abbreviate(text)
            + "' is not a payment: enter its id or at least the first 8 characters (0-9, a-f), or the payer's serial");
  }

  /** As {@link #findPayment}, for a payment that has settled or was paid as a claim. */
  public Payment findPaidPayment(WalletId wallet, String text) throws IOException {
    Match match = findPayment(wallet, text);
    PaymentDetails details = match.details();
    Optional<SignedPayment> paid =
        details != null && details.outcome() == Outcome.SETTLED
            ? Optional.of(details.signedPayment())
            : readEntries(wallet, match.paymentId(), PaymentSearch::isPaidClaim).stream()
                .filter(PaymentSearch::isPaidClaim)
                .map(entry -> requireNonNull(entry.signedPayment()))
                .findAny();
    return paid.orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.PAYMENT_NOT_ELIGIBLE,
                    "the bank has no record that payment " + match.paymentId() + " settled"))
        .payment();
  }

  private static boolean isPaidClaim(StatementEntry entry) {
    return entry.type() == EventType.COMPENSATION && entry.signedPayment() != null;
  }

  /** Returns the double spends and overspends of which the ledger keeps proof. */
  public List<PaymentDetails> listRejected(WalletId wallet, PaymentRole role) throws IOException {
    List<PaymentDetails> payments = new ArrayList<>();
    RejectedPaymentPage page = new RejectedPaymentPage(List.of(), null, 0, null);
    do {
      page =
          bank.execute(
              BankCalls.listRejectedPayments(
                  wallet, role, page.nextWallet(), page.nextSerial(), Consistency.AVAILABLE));
      payments.addAll(page.payments());
      Optional.ofNullable(page.unavailableShard()).ifPresent(this::addUnavailableShard);
    } while (page.nextWallet() != null && checkDeadline());
    return payments;
  }

  /**
   * Returns a payment's refunds and compensation in the statement of {@code wallet}, oldest first.
   */
  public List<StatementEntry> listReimbursements(
      WalletId wallet, String paymentId, Predicate<StatementEntry> isLast) throws IOException {
    try {
      return readEntries(wallet, paymentId, isLast).stream()
          .filter(
              entry -> entry.type() == EventType.REFUND || entry.type() == EventType.COMPENSATION)
          .sorted(Comparator.comparingLong(StatementEntry::timeMillis))
          .toList();
    } catch (ApiException e) {
      if (!e.hasCode(ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      addUnavailableShard(wallet.shard());
      return List.of();
    }
  }

  /** Returns the other payments that the payer signed with the serial of {@code payment}. */
  public List<PaymentDetails> listConflicts(PaymentDetails payment) throws IOException {
    Map<PaymentId, PaymentDetails> conflicts = new LinkedHashMap<>();
    Stream.concat(
            Stream.ofNullable(findBySerial(payment.payer(), payment.serial())),
            listRejected(payment.payer(), PaymentRole.PAYER).stream())
        .filter(other -> other.serial() == payment.serial())
        .forEach(other -> conflicts.putIfAbsent(other.paymentId(), other));
    conflicts.remove(payment.paymentId());
    return List.copyOf(conflicts.values());
  }

  private Match findById(WalletId wallet, String prefix) throws IOException {
    boolean isUnique = prefix.length() >= UNIQUE_PREFIX_LENGTH;
    Map<String, Match> matches = new TreeMap<>();
    for (PaymentRole role : PaymentRole.values()) {
      for (PaymentDetails payment : listRejected(wallet, role)) {
        String paymentId = payment.paymentId().toString();
        if (paymentId.startsWith(prefix)) {
          matches.put(paymentId, new Match(paymentId, payment));
        }
      }
    }
    if (matches.isEmpty() || !isUnique) {
      for (StatementEntry entry :
          readEntries(
              wallet,
              prefix,
              found ->
                  isUnique
                      && found.signedPayment() != null
                      && found.type() != EventType.COMPENSATION)) {
        SignedPayment signed = entry.signedPayment();
        // A claim has no decision, and another payment may have its serial.
        if (signed == null || entry.type() == EventType.COMPENSATION) {
          if (!matches.containsKey(entry.reference())) {
            matches.put(entry.reference(), new Match(entry.reference(), findCompensated(entry)));
          }
        } else {
          matches.put(
              entry.reference(),
              new Match(
                  entry.reference(),
                  findBySerial(signed.payment().payer(), signed.payment().serial())));
        }
      }
    }
    if (matches.size() > 1) {
      throw new IllegalArgumentException(
          "several payment ids start with " + prefix + "; enter one of " + matches.keySet());
    }
    // A refund is on the payee's shard, so it can be readable while its payment is not.
    return matches.values().stream()
        .filter(match -> match.details() != null || gaps.isEmpty())
        .findAny()
        .orElseThrow(() -> createNoMatchError(wallet, prefix));
  }

  /** The wallet that pays a compensation is no party to the payment, but the recipient is. */
  private @Nullable PaymentDetails findCompensated(StatementEntry entry) throws IOException {
    WalletId payee = entry.counterparty();
    if (entry.type() != EventType.COMPENSATION || entry.balanceChange() >= 0 || payee == null) {
      return null;
    }
    return listRejected(payee, PaymentRole.PAYEE).stream()
        .filter(payment -> payment.paymentId().toString().equals(entry.reference()))
        .findAny()
        .orElse(null);
  }

  private ApiException createNoMatchError(WalletId wallet, String prefix) {
    return gaps.isEmpty()
        ? new ApiException(
            ErrorCode.NOT_FOUND,
            "wallet "
                + wallet
                + " has no recorded payment "
                + prefix
                + " as payer or payee. It may not be uploaded yet, be past retention, or have been rejected without a record: as expired, forged, or after 8 other double spends of its allowance")
        : new ApiException(
            ErrorCode.UNAVAILABLE,
            "cannot tell whether wallet "
                + wallet
                + " has payment "
                + prefix
                + ": "
                + String.join("; ", gaps)
                + ". Search through the payer, or try again later");
  }

  /** Reads newest first, and stops after the page with an entry that satisfies {@code isLast}. */
  private List<StatementEntry> readEntries(
      WalletId wallet, String prefix, Predicate<StatementEntry> isLast) throws IOException {
    StatementQuery query =
        StatementQuery.of(null, Validation.MAX_BATCH_SIZE)
            .withOrder(StatementOrder.NEWEST_FIRST)
            .withPaymentIdPrefix(prefix)
            .withSignedPayments()
            .withConsistency(Consistency.AVAILABLE);
    List<StatementEntry> entries = new ArrayList<>();
    StatementPage page;
    do {
      page = bank.execute(BankCalls.getStatement(wallet, query));
      entries.addAll(page.entries());
      Optional.ofNullable(page.unavailableShards())
          .ifPresent(shards -> shards.forEach(this::addUnavailableShard));
      query = query.withCursor(page.nextCursor());
    } while (page.hasMore() && page.entries().stream().noneMatch(isLast) && checkDeadline());
    return entries;
  }

  private @Nullable PaymentDetails findBySerial(WalletId payer, long serial) throws IOException {
    try {
      return bank.execute(BankCalls.getPayment(payer, serial));
    } catch (ApiException e) {
      if (e.hasCode(ErrorCode.NOT_FOUND)) {
        return null;
      }
      throw e;
    }
  }

  private Match findByDigits(WalletId wallet, String digits, boolean mayBeId) throws IOException {
    String serialDetail;
    try {
      PaymentDetails payment = bank.execute(BankCalls.getPayment(wallet, Long.parseLong(digits)));
      return new Match(payment.paymentId().toString(), payment);
    } catch (ApiException e) {
      serialDetail = requireNotFound(e);
    }
    String idDetail = "If this wallet is the payee, enter the payment id instead";
    if (mayBeId) {
      try {
        return findById(wallet, digits);
      } catch (ApiException e) {
        idDetail = "As an id: " + requireNotFound(e);
      }
    }
    throw new ApiException(ErrorCode.NOT_FOUND, serialDetail + ". " + idDetail);
  }

  /** Returns the detail of {@code error}, or throws it if it has another code. */
  private static String requireNotFound(ApiException error) {
    if (!error.hasCode(ErrorCode.NOT_FOUND)) {
      throw error;
    }
    return error.getProblem().detail();
  }

  private void addUnavailableShard(int shard) {
    gaps.add("shard " + shard + " is unreachable");
  }

  /** Returns whether another page may be read, and records the gap if not. */
  private boolean checkDeadline() {
    boolean hasTime = System.nanoTime() - deadlineNanos < 0;
    if (!hasTime) {
      gaps.add("the search timed out before the oldest records");
    }
    return hasTime;
  }
}
