package org.offpay.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Random;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.store.MemorySigningCounter;
import org.offpay.wallet.store.MemoryWalletStore;
import org.offpay.wallet.store.SigningCounter;
import org.offpay.wallet.store.WalletStore;

/** An enrolled phone whose clock follows the bank's, plus an adjustable error. */
final class TestPhone {
  final Device device;
  final Wallet wallet;
  final OnlineWallet online;

  long clockErrorMillis;

  TestPhone(TestBank bank, String name) {
    this(bank, name, new MemoryWalletStore());
  }

  TestPhone(TestBank bank, String name, WalletStore store) {
    this(bank, name, store, deriveKey(name));
  }

  TestPhone(TestBank bank, String name, WalletStore store, SigningKey key) {
    this(bank, name, store, key, SigningCounter.NONE);
  }

  TestPhone(TestBank bank, String name, WalletStore store, SigningKey key, SigningCounter counter) {
    this(bank, name, store, key, counter, null);
  }

  private TestPhone(
      TestBank bank,
      String name,
      WalletStore store,
      SigningKey key,
      SigningCounter counter,
      SigningKey formerKey) {
    InstantSource time = () -> Instant.ofEpochMilli(bank.timeMillis + clockErrorMillis);
    device =
        new Device(
            store,
            key,
            TestBank.CRYPTO,
            time.withZone(ZoneOffset.UTC),
            new Random(bank.random.nextLong()),
            counter,
            formerKey);
    wallet =
        Wallet.create(
            device,
            bank.keys,
            bank.currency,
            bank.enrolWallet(name, WalletKey.of(key)).certificate());
    online = new OnlineWallet(wallet, bank.client);
  }

  /** Returns a phone that can unload, and that knows the bank's limits. */
  static TestPhone createWithCounter(TestBank bank, String name, WalletStore store) {
    TestPhone phone = new TestPhone(bank, name, store, deriveKey(name), new MemorySigningCounter());
    phone.device.updateStore(
        rows -> new StoredAccount(phone.device, rows).storeBankTerms(bank.getInfo()));
    return phone;
  }

  static SigningKey deriveKey(String name) {
    return TestBank.CRYPTO.importP256Key(
        new SecretBytes(Sha256.computeDigest(name.getBytes(UTF_8))));
  }

  /** Opens the wallet that {@code name} enrolled in {@code store}, at the bank's start time. */
  static Wallet openWallet(String name, WalletStore store) {
    Clock clock = Clock.fixed(Instant.ofEpochMilli(TestBank.START_MILLIS), ZoneOffset.UTC);
    return Wallet.open(
        new Device(store, deriveKey(name), TestBank.CRYPTO, clock, new SecureRandom()));
  }

  static AbstractThrowableAssert<?, ?> assertRefused(
      WalletException.Code expectedCode, ThrowingCallable operation) {
    return assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            WalletException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  Allowance loadAmount(long ceiling) throws IOException {
    return online.loadAllowance(AllowanceRequest.of(ceiling));
  }

  /** Runs a whole exchange. */
  Acceptance payAmount(TestPhone payee, long amount) {
    Acceptance acceptance =
        payee.wallet.acceptPayment(wallet.payRequest(payee.wallet.requestPayment(amount)));
    wallet.confirmPayment(acceptance.acknowledgement());
    return acceptance;
  }

  /** Forgets the use of every allowance, as a clone or a restored backup does. */
  void resetAllowances() {
    device.updateStore(
        rows ->
            Schema.ALLOWANCES
                .scanAll(rows)
                .forEach(
                    record ->
                        new StoredAccount(device, rows)
                            .storeIssuedAllowance(record.signedAllowance())));
  }

  /** Enrols this phone's store again with a new key. */
  TestPhone replaceKey(TestBank bank) {
    String name = wallet.getCertificate().displayName();
    bank.resetSequence(wallet.getId());
    return new TestPhone(
        bank,
        name,
        device.store(),
        deriveKey("new " + name),
        device.signingCounter(),
        device.key());
  }

  /** Encrypts the proof in a reply to this phone to {@code target}, as the payer could. */
  PaymentReply redirectReply(PaymentReply reply, PaymentRequest target) {
    SecretBytes replyKey =
        device
            .store()
            .runTransaction(rows -> Schema.ISSUED_REQUESTS.get(rows, reply.getRequestId()))
            .replyKey();
    return PaymentReply.encryptProof(
        TestBank.CRYPTO,
        target.terms(),
        reply.decryptProof(target.terms().bankId(), TestBank.CRYPTO.importX25519Key(replyKey)),
        SecretBytes.generate(device.random()));
  }

  PaymentRecord getLatestPayment() {
    return wallet.listPayments(Long.MAX_VALUE, 1).get(0);
  }
}
