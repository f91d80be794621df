package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.client.WalletClient;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.upload.UploadResult;

/**
 * A wallet's calls to the bank. They block. An {@link IOException} or a retryable {@code
 * ApiException} leaves the result unknown: repeat the call, or {@link #synchronize}, to finish it.
 */
public final class OnlineWallet {
  /** About 80 kB a request, so that a short spell of coverage still makes progress. */
  private static final int UPLOAD_BATCH_SIZE = 256;

  private final Wallet wallet;
  private final Device device;
  private final ApiClient gateways;
  private final BankId bankId;
  private final WalletClient client;
  private final WriteSender writes;

  public OnlineWallet(Wallet wallet, ApiClient gateways) {
    this.wallet = wallet;
    this.device = wallet.getDevice();
    this.gateways = gateways;
    this.bankId = wallet.getBankKeys().getBankId();
    this.client = new WalletClient(gateways, bankId, wallet.getId(), device.key(), device.clock());
    this.writes = new WriteSender(device, client);
  }

  /**
   * Makes the device's key the key of the wallet that the bank's one-time {@code code} names. It
   * can be repeated with the same code and key. {@code bankId} pins the bank's root key.
   */
  public static Wallet enrol(Device device, ApiClient gateways, BankId bankId, String code)
      throws IOException {
    BankInfo bank = gateways.execute(PublicCalls.getKeys());
    BankKeys keys = bank.verifyKeys(device.crypto(), bankId);
    PayeeIdentity identity =
        gateways.execute(PublicCalls.enrolWallet(code, WalletKey.of(device.key())));
    return Wallet.create(device, keys, bank.currency(), identity.certificate());
  }

  /** Moves money from the balance to escrow, for this phone to spend offline. */
  public Allowance loadAllowance(AllowanceRequest request) throws IOException {
    return sendWrite(new BankWrite.IssueAllowance(request)).signedAllowance().allowance();
  }

  /** Returns {@code amount} of a settled payment that this wallet accepted to its payer. */
  public RefundResult refundPayment(PaymentId paymentId, long amount) throws IOException {
    PaymentRecord record =
        wallet
            .findPayment(paymentId)
            .filter(found -> found.direction() == Direction.RECEIVED)
            .orElseThrow(
                () ->
                    new WalletException(
                        WalletException.Code.UNKNOWN_PAYMENT,
                        "this phone did not accept payment " + paymentId));
    return refundPayment(RefundRequest.of(record.getPayment(), amount));
  }

  /** Refunds a payment that is known from the statement, such as a second payment of a request. */
  public RefundResult refundPayment(RefundRequest request) throws IOException {
    return sendWrite(new BankWrite.Refund(request));
  }

  /**
   * Uploads the pending payments, finishes an interrupted load or refund, and refreshes the bank's
   * keys and time, the payee certificate and the allowances.
   */
  public SyncResult synchronize() throws IOException {
    // First, because it needs no credential: it works even if the wallet's key has been replaced.
    List<PaymentRecord> decidedPayments = uploadPayments();
    getBalance(Consistency.AVAILABLE);
    SyncResult.ResumedWrite resumedWrite = writes.resumeUnansweredWrite();
    PayeeCertificate certificate = client.execute(WalletCalls::getPayeeCertificate).certificate();
    device.updateStore(rows -> new Account(device, rows).storeCertificate(certificate));
    refreshAllowances();
    return new SyncResult(decidedPayments, resumedWrite);
  }

  /** Uploads every pending payment once, and returns those that got a verdict. */
  public List<PaymentRecord> uploadPayments() throws IOException {
    refreshKeys();
    List<byte[]> packets =
        wallet.listPendingPayments().stream().map(PaymentRecord::packet).collect(toList());
    List<PaymentRecord> decidedPayments = new ArrayList<>();
    for (int start = 0; start < packets.size(); start += UPLOAD_BATCH_SIZE) {
      List<byte[]> batch =
          packets.subList(start, Math.min(start + UPLOAD_BATCH_SIZE, packets.size()));
      decidedPayments.addAll(
          wallet.applyVerdicts(
              UploadResult.decodeVerdicts(gateways.execute(PublicCalls.uploadPackets(batch)))));
    }
    return decidedPayments;
  }

  /** Reads the balance, and measures the error of the device's clock against the bank's time. */
  public Balance getBalance(Consistency consistency) throws IOException {
    Balance balance = client.execute(calls -> calls.getBalance(consistency));
    device.updateStore(
        rows -> new BankClock(device.clock(), rows).setCurrentTime(balance.bankTimeMillis()));
    return balance;
  }

  /** Reads a page of the bank's statement, oldest first. A null {@code cursor} is its start. */
  public StatementPage getStatement(@Nullable Cursor cursor, int limit) throws IOException {
    return client.execute(calls -> calls.getStatement(cursor, limit));
  }

  private <R> R sendWrite(BankWrite.Operation<R> operation) throws IOException {
    refreshKeys();
    return writes.sendOperation(operation, getBalance(Consistency.AVAILABLE).requestSequence());
  }

  private void refreshKeys() throws IOException {
    BankKeys keys = gateways.execute(PublicCalls.getKeys()).verifyKeys(device.crypto(), bankId);
    wallet.addKeys(keys.getCertificates(), keys.getRevocations());
  }

  private void refreshAllowances() throws IOException {
    Long nextSerial = 0L;
    while (nextSerial != null) {
      long fromSerial = nextSerial;
      AllowancePage page = client.execute(calls -> calls.listAllowances(fromSerial));
      device.updateStore(
          rows -> page.allowances().forEach(new Account(device, rows)::storeListedAllowance));
      nextSerial = page.nextSerial();
    }
  }
}
