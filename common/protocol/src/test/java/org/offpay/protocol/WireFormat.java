package org.offpay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.offpay.protocol.SyncExamples.PaddedRequest;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.peer.HpkeProof;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.TicketProof;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.ticket.TicketBook;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

/** A decoder with its encoder and a valid example, for tests that cover every format. */
record WireFormat<T>(
    String name, T example, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  static final List<WireFormat<?>> ALL =
      List.of(
          new WireFormat<>(
              "signing_key_certificate",
              Examples.SIGNING_CERTIFICATE,
              KeyCertificate::encode,
              KeyCertificate::decode),
          new WireFormat<>(
              "sealing_key_certificate",
              Examples.SEALING_CERTIFICATE,
              KeyCertificate::encode,
              KeyCertificate::decode),
          new WireFormat<>(
              "key_revocation", Examples.REVOCATION, KeyRevocation::encode, KeyRevocation::decode),
          new WireFormat<>(
              "key_set",
              Examples.KEYS,
              BankKeys::encode,
              bytes -> BankKeys.decode(Examples.CRYPTO, bytes)),
          new WireFormat<>(
              "payee_address", Examples.PAYEE_ADDRESS, PayeeAddress::encode, PayeeAddress::decode),
          new WireFormat<>(
              "payee_certificate",
              Examples.PAYEE_CERTIFICATE,
              PayeeCertificate::encode,
              PayeeCertificate::decode),
          new WireFormat<>(
              "allowance", Examples.ALLOWANCE, SignedAllowance::encode, SignedAllowance::decode),
          new WireFormat<>(
              "payment", Examples.PAYMENT, SignedPayment::encode, SignedPayment::decode),
          new WireFormat<>("receipt", Examples.RECEIPT, Verdict::encode, Verdict::decode),
          new WireFormat<>("payment_proof", Examples.PROOF, HpkeProof::encode, HpkeProof::decode),
          createPeerFormat("payment_request", Examples.REQUEST),
          createPeerFormat("payment_reply", Examples.REPLY),
          createPeerFormat("acknowledgement", Examples.ACKNOWLEDGEMENT),
          createPeerFormat("relay_bundle", Examples.BUNDLE),
          new WireFormat<>(
              "upload_request",
              List.of(Examples.createPacket(), new byte[0]),
              UploadCodec::encodeRequest,
              UploadCodec::decodeRequest),
          new WireFormat<List<UploadResult>>(
              "upload_response",
              List.of(
                  new UploadResult.Decided(Examples.RECEIPT.encode()),
                  UploadResult.Undecided.PENDING,
                  UploadResult.Undecided.RETRY),
              UploadCodec::encodeResponse,
              UploadCodec::decodeResponse),
          new WireFormat<>(
              "ticket_book", Examples.TICKET_BOOK, TicketBook::encode, TicketBook::decode),
          new WireFormat<>(
              "ticket_proof", Examples.TICKET_PROOF, TicketProof::encode, TicketProof::decode),
          createPeerFormat(
              "ticket_reply",
              PaymentReply.encryptProof(
                  Examples.CRYPTO,
                  Examples.REQUEST.terms(),
                  Examples.TICKET_PROOF,
                  Examples.createSecret(10))),
          new WireFormat<>("deny_list", Examples.DENY_LIST, DenyList::encode, DenyList::decode),
          new WireFormat<>(
              "sync_request",
              new PaddedRequest(SyncExamples.HTTPS_REQUEST, 0),
              PaddedRequest::encode,
              PaddedRequest::decode),
          createSyncResponseFormat("sync_response", SyncExamples.RESPONSE),
          createSyncResponseFormat("sync_refusal", SyncExamples.REFUSAL));

  byte[] encodeExample() {
    return encoder.apply(example);
  }

  byte[] reencodeBytes(byte[] bytes) {
    return encoder.apply(decoder.apply(bytes));
  }

  /** Asserts that {@code bytes} are refused as malformed or are the only encoding of a value. */
  void assertRefusedOrCanonical(byte[] bytes) {
    T value;
    try {
      value = decoder.apply(bytes);
    } catch (MalformedMessageException e) {
      assertThat(e.getMessage()).isNotBlank();
      return;
    }
    assertThat(encoder.apply(value)).as(name).isEqualTo(bytes);
  }

  private static WireFormat<SyncResponse> createSyncResponseFormat(
      String name, SyncResponse example) {
    return new WireFormat<>(
        name,
        example,
        SyncResponse::encode,
        bytes -> SyncResponse.decode(SyncExamples.HTTPS_REQUEST, bytes));
  }

  private static WireFormat<PeerMessage> createPeerFormat(String name, PeerMessage example) {
    return new WireFormat<>(name, example, PeerMessage::encode, PeerMessage::decode);
  }

  @Override
  public String toString() {
    return name;
  }
}
