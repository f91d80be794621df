package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.offpay.api.Currency;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.wallet.AllowancePage.AllowanceUsage;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigned;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.store.StoreTransaction;

/** The wallet's identity and allowances as the bank issued them, within one store transaction. */
record StoredAccount(Device device, StoreTransaction rows) {
  boolean isEnrolled() {
    StoreMigration.upgradeStore(device, rows);
    return Schema.FORMAT_VERSION.find(rows).isPresent();
  }

  /** Returns the stored certificate, after checking that it is for the device's key. */
  PayeeCertificate requireEnrolment() {
    if (!isEnrolled()) {
      throw new WalletException(Code.NOT_ENROLLED, "the wallet is not enrolled");
    }
    PayeeCertificate certificate = Schema.CERTIFICATE.get(rows);
    if (!isDeviceKey(certificate.key())) {
      throw new WalletException(
          Code.WRONG_KEY,
          "the signing key is not the key of wallet "
              + certificate.address().wallet()
              + "; enrol again");
    }
    return certificate;
  }

  /** Stores an enrolment. Enrolling the same wallet again, with any key, keeps every payment. */
  void storeEnrolment(BankKeys keys, Currency currency, PayeeCertificate certificate) {
    if (isEnrolled()) {
      requireSameWallet(keys.getBankId(), certificate.address().wallet());
      if (!isDeviceKey(Schema.CERTIFICATE.get(rows).key())) {
        WriteSender.discardSequencedWrite(rows);
      }
      new VerdictApplier(device, rows).addKeys(keys.getCertificates(), keys.getRevocations());
      Schema.ALLOWANCES
          .scanAll(rows)
          .filter(record -> !isDeviceKey(record.getTerms().payerKey()))
          .forEach(record -> putAllowance(record.withoutSpending()));
    } else {
      Schema.FORMAT_VERSION.put(rows, Schema.VERSION);
      Schema.BANK_KEYS.put(rows, keys);
    }
    storeCurrency(currency);
    storeCertificate(certificate);
  }

  void storeBankTerms(BankInfo bank) {
    Schema.BANK_INFO.put(rows, bank);
    storeCurrency(bank.currency());
    AllowanceLimits limits = bank.allowanceLimits();
    Schema.MAX_PAYMENT_AMOUNT.put(rows, Math.min(limits.maxPaymentAmount(), limits.maxCeiling()));
  }

  void storeIdentity(PayeeIdentity identity) {
    storeCertificate(identity.certificate());
    if (identity.device() == null) {
      Schema.ADDED_DEVICE.delete(rows);
    } else {
      Schema.ADDED_DEVICE.put(rows, identity.device());
    }
  }

  /** Only a sync response states a block on sales. */
  void storeSynchronizedIdentity(PayeeIdentity identity) {
    storeIdentity(identity);
    if (Boolean.TRUE.equals(identity.salesBlocked())) {
      Schema.SALES_BLOCK.put(rows, 1L);
    } else {
      Schema.SALES_BLOCK.delete(rows);
    }
  }

  private void storeCertificate(PayeeCertificate certificate) {
    requireBankSignature(certificate);
    Schema.CERTIFICATE.put(rows, certificate);
    requireEnrolment();
  }

  /** Stores the answer to this store's own request: the only source of a spendable allowance. */
  void storeIssuedAllowance(SignedAllowance allowance) {
    requireBankSignature(allowance);
    boolean isSpendable = isDeviceKey(allowance.allowance().payerKey());
    putAllowance(
        new AllowanceRecord(
            allowance, 0, 0, isSpendable, isSpendable && device.hasSigningCounter()));
  }

  void storeListedAllowance(AllowanceUsage usage) {
    SignedAllowance allowance = usage.allowance().signedAllowance();
    AllowanceId id = allowance.allowance().id();
    if (usage.released()) {
      Schema.ALLOWANCES
          .find(rows, id)
          .ifPresent(
              record ->
                  storeBankUsage(
                      record, record.signedAllowance(), usage.spent(), usage.decidedCount()));
      deleteReleasedAllowance(id);
      return;
    }
    requireBankSignature(allowance);
    Optional<AllowanceRecord> stored = Schema.ALLOWANCES.find(rows, id);
    // An unknown one may be the answer to this store's own load, which is then repeated. If it has
    // paid, a copy of this store has had that answer.
    if (!stored.isPresent()
        && usage.decidedCount() == 0
        && Schema.UNANSWERED_WRITE.find(rows).isPresent()) {
      return;
    }
    storeBankUsage(
        stored.orElse(new AllowanceRecord(allowance, 0, 0, false, false)),
        allowance,
        usage.spent(),
        usage.decidedCount());
  }

  /**
   * Stops spending an allowance of which the bank has seen more than this store has signed.
   *
   * @param laterPayments settled after {@code usages} were read
   */
  void storeUsage(List<SyncStatus.Usage> usages, Collection<Payment> laterPayments) {
    Map<Long, SyncStatus.Usage> usagesBySerial = new HashMap<>();
    usages.forEach(usage -> usagesBySerial.put(usage.firstSerial(), usage));
    for (AllowanceRecord record : Schema.ALLOWANCES.scanAll(rows).collect(toList())) {
      SyncStatus.Usage usage = usagesBySerial.get(record.getTerms().firstSerial());
      if (usage != null) {
        long spentAmount = record.getTerms().ceiling() - usage.unspent();
        int decidedCount = usage.decidedCount();
        for (Payment payment : laterPayments) {
          if (payment.allowanceId().equals(record.getTerms().id())) {
            spentAmount += payment.amount();
            decidedCount++;
          }
        }
        if (spentAmount > record.spentAmount() || decidedCount > record.usedSerialCount()) {
          storeBankUsage(record, record.signedAllowance(), spentAmount, decidedCount);
        }
      }
    }
  }

  /** Deletes the allowances that were released and retired while the phone was offline. */
  void deleteRetiredAllowances(Set<AllowanceId> listedIds, long bankTimeMillis) {
    Schema.ALLOWANCES
        .scanAll(rows)
        .map(AllowanceRecord::getTerms)
        .filter(
            terms ->
                terms.uploadDeadlineMillis() < bankTimeMillis && !listedIds.contains(terms.id()))
        .forEach(terms -> deleteReleasedAllowance(terms.id()));
  }

  WalletSummary getSummary() {
    new RestoreGuard(device).stopSpendingIfRestored(rows);
    long nowMillis = new BankClock(device.clock(), rows).estimateTimeMillis();
    long marginMillis =
        Schema.BANK_INFO
            .find(rows)
            .map(BankInfo::expiryMarginMillis)
            .orElse(Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS);
    List<AllowanceRecord> allowances =
        Schema.ALLOWANCES
            .scanAll(rows)
            .filter(record -> nowMillis <= record.getTerms().uploadDeadlineMillis() + marginMillis)
            // Until the bank has signed it again, no payee accepts it.
            .map(record -> hasRevokedKey(record) ? record.withoutSpending() : record)
            .sorted(Comparator.comparingLong(record -> record.getTerms().expiresAtMillis()))
            .collect(toList());
    PaymentHistory history = new PaymentHistory(rows);
    return new WalletSummary(
        nowMillis,
        allowances,
        history.getTotals(Direction.SENT),
        history.getTotals(Direction.RECEIVED),
        Payee.getPayerLimit(rows),
        marginMillis);
  }

  private boolean hasRevokedKey(AllowanceRecord record) {
    return Schema.BANK_KEYS
        .get(rows)
        .isRevoked(KeyPurpose.SIGNING, record.signedAllowance().signingKeyId());
  }

  /** A bank may change its currency until its first deposit, so no stored payment is affected. */
  private void storeCurrency(Currency currency) {
    Currency previous = Schema.CURRENCY.find(rows).orElse(currency);
    Schema.CURRENCY.put(rows, currency);
    if (previous.equals(currency)) {
      return;
    }
    Schema.KEPT_AMOUNT.delete(rows);
    Requests requests = new Requests(device, rows);
    requests.findOpenRequestId().ifPresent(requests::cancelRequest);
    long payerLimit = Payee.getPayerLimit(rows);
    if (payerLimit != Wallet.NO_PAYER_LIMIT) {
      BigDecimal scaled =
          BigDecimal.valueOf(payerLimit, previous.minorUnitDigits())
              .movePointRight(currency.minorUnitDigits());
      Schema.PAYER_LIMIT.put(
          rows, scaled.min(BigDecimal.valueOf(Wallet.NO_PAYER_LIMIT)).longValue());
    }
  }

  void requireSameWallet(BankId bankId, WalletId wallet) {
    WalletId storedWallet = Schema.CERTIFICATE.get(rows).address().wallet();
    BankId storedBankId = Schema.BANK_KEYS.get(rows).getBankId();
    if (!storedWallet.equals(wallet) || !storedBankId.equals(bankId)) {
      throw new WalletException(
          Code.ALREADY_ENROLLED,
          "the store holds wallet "
              + storedWallet
              + " of bank "
              + storedBankId
              + "; wallet "
              + wallet
              + " needs its own store");
    }
  }

  private void requireBankSignature(BankSigned message) {
    if (!Schema.BANK_KEYS.get(rows).verifySignature(device.crypto(), message)) {
      throw new WalletException(
          Code.SYNCHRONIZATION_REQUIRED,
          message.getDomain()
              + " does not verify under bank signing key "
              + message.signingKeyId());
    }
  }

  private void storeBankUsage(
      AllowanceRecord record, SignedAllowance resigned, long spentAmount, int decidedCount) {
    AllowanceRecord updated = record.withBankUsage(resigned, spentAmount, decidedCount);
    putAllowance(updated);
    if (record.spendable() ? !updated.spendable() : isUsedByCopy(record, decidedCount)) {
      RestoreGuard.stopSpending(rows);
    }
    if (!updated.spendable() && decidedCount > 0) {
      // The statement has the forgotten payments, but its version does not follow the wallet's own.
      Schema.STATEMENT_VERSION.delete(rows);
    }
  }

  /** Returns whether this key has paid under a later allowance than one that this store spends. */
  private boolean isUsedByCopy(AllowanceRecord unspendable, int decidedCount) {
    Allowance terms = unspendable.getTerms();
    return decidedCount > unspendable.usedSerialCount()
        && RestoreGuard.precedesSerial(rows, terms.wallet(), terms.payerKey(), terms.firstSerial())
        // A restore of the bank can list an allowance again that the store has deleted.
        && decidedCount > scanPayments(terms.id()).count();
  }

  /** No more of its payments can settle, so the statement is due once. */
  private void deleteReleasedAllowance(AllowanceId id) {
    Optional<AllowanceRecord> stored = Schema.ALLOWANCES.find(rows, id);
    if (stored.isPresent()) {
      if (stored.get().spendable() && hasUnsettledPayment(id)) {
        Schema.RELEASED_ALLOWANCES.put(rows, id, stored.get());
      }
      Schema.ALLOWANCES.delete(rows, id);
      Schema.STATEMENT_VERSION.delete(rows);
    }
  }

  /** In the bank's sums, such a payment can hide a forgotten one. */
  private boolean hasUnsettledPayment(AllowanceId id) {
    return scanPayments(id).anyMatch(record -> record.state() != PaymentState.SETTLED);
  }

  private Stream<PaymentRecord> scanPayments(AllowanceId id) {
    return new PaymentHistory(rows)
        .scanPayments()
        .filter(record -> record.getPayment().allowanceId().equals(id));
  }

  private void putAllowance(AllowanceRecord record) {
    Schema.ALLOWANCES.put(rows, record.getTerms().id(), record);
  }

  private boolean isDeviceKey(WalletKey key) {
    return key.equals(WalletKey.of(device.key()));
  }
}
