package org.offpay.wallet;

import java.util.List;
import org.offpay.api.ApiJson;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiCall;
import org.offpay.client.WalletCalls;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.wallet.store.StoreTransaction;

/** A signed write to the bank. It is stored from before it is sent until it is answered. */
record BankWrite(long sequence, Operation<?> operation) {
  private static final int PLAIN_LOAD = 1;
  private static final int REFUND = 2;
  private static final int LOAD = 3;
  private static final int REFERENCED_LOAD = 4;

  /** The arguments of a write whose answer has type {@code R}. */
  sealed interface Operation<R> {
    /** Returns whether a {@link LoadRequest} or {@link RefundRequest} means this operation. */
    boolean matchesRequest(Object request);

    ApiCall<R> createCall(WalletCalls calls, long sequence);

    void storeAnswer(Device device, StoreTransaction rows, R answer);

    /** Returns whether the bank recognizes a repeat by an id, and so under any key. */
    boolean hasId();

    void writeTo(ByteWriter writer);
  }

  /**
   * A load.
   *
   * @param request what the caller asked for
   * @param terms what the bank is asked for
   * @param replacedIds the allowances to unload once the bank has answered
   * @param replacedAmount their remainders, which {@code terms} includes; 0 before release 0.7.0
   */
  record IssueAllowance(
      LoadRequest request,
      AllowanceRequest terms,
      List<AllowanceId> replacedIds,
      long replacedAmount)
      implements Operation<IssuedAllowance> {
    IssueAllowance(AllowanceRequest request) {
      this(new LoadRequest(request, null), request, List.of(), 0);
    }

    @Override
    public boolean matchesRequest(Object other) {
      return other instanceof LoadRequest load && load.isSameLoad(request);
    }

    @Override
    public ApiCall<IssuedAllowance> createCall(WalletCalls calls, long sequence) {
      return calls.issueAllowance(terms, sequence);
    }

    @Override
    public void storeAnswer(Device device, StoreTransaction rows, IssuedAllowance answer) {
      AllowanceId id = answer.signedAllowance().allowance().id();
      if (!Schema.ALLOWANCES.find(rows, id).isPresent()) {
        new StoredAccount(device, rows).storeIssuedAllowance(answer.signedAllowance());
      }
      new TicketBooks(device, rows).storeBook(answer);
      // A load is stored with the latest sequence, which does not change until it is answered.
      if (Schema.UNGUARDED_LOAD_SEQUENCE.find(rows).equals(Schema.REQUEST_SEQUENCE.find(rows))) {
        Schema.ALLOWANCES.put(rows, id, Schema.ALLOWANCES.get(rows, id).withoutUnloading());
      }
      new Unloader(device, rows).completeMerge(this, id);
    }

    @Override
    public boolean hasId() {
      return false;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUint8(REFERENCED_LOAD)
          .writeBytes(request.encode())
          .writeSizedBytes(ApiJson.write(terms))
          .writeList(replacedIds, AllowanceId::toBytes)
          .writeInt64(replacedAmount);
    }
  }

  record Refund(RefundRequest request) implements Operation<RefundResult> {
    @Override
    public boolean matchesRequest(Object other) {
      return other instanceof RefundRequest refund
          && refund.paymentId().equals(request.paymentId())
          && refund.amount() == request.amount()
          && (refund.refundId() == null || refund.refundId().equals(request.refundId()));
    }

    @Override
    public ApiCall<RefundResult> createCall(WalletCalls calls, long sequence) {
      return calls.refundPayment(request, hasId() ? 0 : sequence);
    }

    @Override
    public void storeAnswer(Device device, StoreTransaction rows, RefundResult answer) {
      PaymentHistory history = new PaymentHistory(rows);
      history
          .findBySubject(request.paymentId())
          .ifPresent(
              record -> history.putPayment(record.withRefundedTotal(answer.refundedTotal())));
      if (request.refundId() != null) {
        new EpochRollback(rows).recordOwnRefund(request, answer.timeMillis());
      }
    }

    @Override
    public boolean hasId() {
      return request.refundId() != null;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUint8(REFUND).writeSizedBytes(ApiJson.write(request));
    }
  }

  boolean isRefundOf(PaymentId paymentId) {
    return operation instanceof Refund refund && refund.request().paymentId().equals(paymentId);
  }

  /** Encodes what the bank recognizes a repetition by. */
  byte[] encodeIdentity() {
    RefundId id = operation instanceof Refund refund ? refund.request().refundId() : null;
    return id != null ? id.toBytes() : new ByteWriter().writeInt64(sequence).toBytes();
  }

  static BankWrite readFrom(ByteReader reader) {
    long sequence = reader.readInt64();
    int type = reader.readUint8();
    return new BankWrite(
        sequence,
        switch (type) {
          case PLAIN_LOAD -> new IssueAllowance(Schema.readJson(reader, AllowanceRequest.class));
          case REFUND -> new Refund(Schema.readJson(reader, RefundRequest.class));
          case LOAD, REFERENCED_LOAD ->
              new IssueAllowance(
                  type == LOAD
                      ? new LoadRequest(Schema.readJson(reader, AllowanceRequest.class), null)
                      : LoadRequest.readFrom(reader),
                  Schema.readJson(reader, AllowanceRequest.class),
                  reader.readList(Short.MAX_VALUE, AllowanceId::readFrom),
                  type == LOAD ? 0 : reader.readInt64());
          default -> throw new MalformedMessageException("stored write has unknown type " + type);
        });
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeInt64(sequence);
    operation.writeTo(writer);
    return writer.toBytes();
  }
}
