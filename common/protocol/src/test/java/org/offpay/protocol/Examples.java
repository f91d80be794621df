package org.offpay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.HpkeProof;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.protocol.peer.TicketProof;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.ticket.TicketBook;
import org.offpay.protocol.ticket.TicketKeys;
import org.offpay.protocol.ticket.TicketNonce;
import org.offpay.protocol.upload.PacketVerifier;

/**
 * One valid message of each type, from the fixed inputs that docs/integration/protocol.md lists.
 */
public final class Examples {
  public static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;
  public static final long NOW_MILLIS = 1_800_000_000_000L;
  public static final long NOT_AFTER_MILLIS = 1_900_000_000_000L;

  public static final RootSigner ROOT = new RootSigner(CRYPTO.importEd25519Key(createSecret(1)));
  public static final BankId BANK_ID = ROOT.getBankId();
  public static final BankSigner SIGNER =
      new BankSigner(BANK_ID, 1, CRYPTO.importEd25519Key(createSecret(2)));
  public static final AgreementKey SEALING_KEY = CRYPTO.importX25519Key(createSecret(3));
  public static final AddressKey ADDRESS_KEY = new AddressKey(BANK_ID, 3, createSecret(4));
  public static final SigningKey PAYER_KEY = CRYPTO.importP256Key(createSecret(5));
  public static final SigningKey PAYEE_KEY = CRYPTO.importP256Key(createSecret(6));
  public static final AgreementKey REPLY_KEY = CRYPTO.importX25519Key(createSecret(7));
  public static final SecretBytes SEAL_SEED = createSecret(8);
  public static final SecretBytes REPLY_SEED = createSecret(9);

  public static final KeyCertificate SIGNING_CERTIFICATE =
      ROOT.certifyKey(
          KeyPurpose.SIGNING, 1, SIGNER.key().getPublicKey(), NOW_MILLIS, NOT_AFTER_MILLIS);
  public static final KeyCertificate SEALING_CERTIFICATE =
      ROOT.certifyKey(
          KeyPurpose.SEALING, 2, SEALING_KEY.getPublicKey(), NOW_MILLIS, NOT_AFTER_MILLIS);
  public static final KeyRevocation REVOCATION = ROOT.revokeKey(KeyPurpose.SIGNING, 0);
  public static final BankKeys KEYS =
      BankKeys.fromRootKey(ROOT.key().getPublicKey())
          .addKeys(CRYPTO, List.of(SIGNING_CERTIFICATE, SEALING_CERTIFICATE), List.of(REVOCATION));

  public static final WalletId PAYER = WalletId.of(1, 0xa11ce);
  public static final PayeeAddress PAYEE_ADDRESS = ADDRESS_KEY.issueAddress(WalletId.of(2, 0xcafe));
  public static final PayeeCertificate PAYEE_CERTIFICATE =
      SIGNER.signPayeeCertificate(PAYEE_ADDRESS, WalletKey.of(PAYEE_KEY), "Café 7");
  public static final SignedAllowance ALLOWANCE =
      SIGNER.signAllowance(
          new Allowance(
              PAYER,
              AllowanceId.parse("a0a1a2a3a4a5a6a7a8a9aaabacadaeaf"),
              WalletKey.of(PAYER_KEY),
              10_000,
              5_000,
              400,
              200,
              1_800_600_000_000L,
              1_801_200_000_000L));
  public static final RequestId REQUEST_ID =
      new RequestId(HexFormat.of().parseHex("b0b1b2b3b4b5b6b7b8b9babbbcbdbebf"));
  public static final SignedPayment PAYMENT = createPayment(PAYEE_ADDRESS).sign(BANK_ID, PAYER_KEY);
  public static final PaymentId PAYMENT_ID = PAYMENT.payment().computeId();
  public static final HpkeProof PROOF =
      new HpkeProof(PAYMENT, ALLOWANCE, SEAL_SEED, SIGNING_CERTIFICATE, SEALING_CERTIFICATE);
  public static final TicketKeys TICKET_KEYS =
      new TicketKeys(CRYPTO, BANK_ID, SEALING_CERTIFICATE.keyId(), createSecret(3));
  public static final TicketBook TICKET_BOOK = TICKET_KEYS.issueBook(ALLOWANCE.allowance(), SIGNER);
  public static final TicketNonce TICKET_NONCE =
      new TicketNonce(HexFormat.of().parseHex("d0d1d2d3d4d5d6d7d8d9dadb"));
  public static final TicketProof TICKET_PROOF =
      TicketProof.create(
          BANK_ID, PAYMENT, ALLOWANCE.allowance(), TICKET_BOOK, SIGNING_CERTIFICATE, TICKET_NONCE);
  public static final DenyList DENY_LIST =
      SIGNER.signDenyList(
          NOW_MILLIS + 120_000, List.of(ALLOWANCE.allowance().id(), new AllowanceId(0, 0)));
  public static final Verdict RECEIPT =
      SIGNER.signVerdict(PAYMENT_ID, Outcome.SETTLED, NOW_MILLIS + 60_000);

  public static final PaymentRequest REQUEST =
      new RequestTerms(
              BANK_ID,
              REQUEST_ID,
              1_250,
              NOW_MILLIS,
              new Curve25519Key(REPLY_KEY.getPublicKey()),
              PAYEE_CERTIFICATE,
              SIGNING_CERTIFICATE)
          .sign(PAYEE_KEY);
  public static final PaymentReply REPLY =
      PaymentReply.encryptProof(CRYPTO, REQUEST.terms(), PROOF, REPLY_SEED);
  public static final Acknowledgement ACKNOWLEDGEMENT =
      Acknowledgement.sign(BANK_ID, PAYEE_KEY, PAYMENT.payment(), AcceptanceStatus.ACCEPTED);
  public static final RelayBundle BUNDLE =
      new RelayBundle(
          List.of(createPacket()),
          List.of(RECEIPT),
          List.of(SIGNING_CERTIFICATE),
          List.of(REVOCATION));

  public static final HttpCall HTTP_CALL =
      new HttpCall("POST", "/v1/example?limit=10", "{\"amount\":100}".getBytes(UTF_8));
  public static final WalletAuthorization AUTHORIZATION =
      WalletAuthorization.parseHeader(
          requireNonNull(
              WalletAuthorization.createHeaders(
                      BANK_ID, PAYER, PAYER_KEY, HTTP_CALL, NOW_MILLIS + 30_000, 7)
                  .get("Authorization")));

  public static final PacketVerifier VERIFIER =
      new PacketVerifier(
          CRYPTO,
          BANK_ID,
          Map.of(SEALING_CERTIFICATE.keyId(), createSecret(3)),
          Map.of(PAYEE_ADDRESS.keyVersion(), ADDRESS_KEY));

  private Examples() {}

  /** Returns the secret whose bytes all equal {@code value}. */
  public static SecretBytes createSecret(int value) {
    byte[] bytes = new byte[SecretBytes.LENGTH];
    Arrays.fill(bytes, (byte) value);
    return new SecretBytes(bytes);
  }

  public static Payment createPayment(PayeeAddress payee) {
    return new Payment(
        PAYER,
        ALLOWANCE.allowance().id(),
        403,
        WalletKey.of(PAYER_KEY),
        payee,
        1_250,
        NOW_MILLIS + 5_000,
        REQUEST_ID,
        new Nonce(HexFormat.of().parseHex("c0c1c2c3c4c5c6c7c8c9cacbcccdcecf")));
  }

  public static byte[] createPacket() {
    return PROOF.sealPacket(CRYPTO, BANK_ID);
  }

  /** Returns a copy of {@code bytes} with the lowest bit of the byte at {@code index} inverted. */
  public static byte[] flipBit(byte[] bytes, int index) {
    byte[] copy = bytes.clone();
    copy[index] ^= 1;
    return copy;
  }
}
