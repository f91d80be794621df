package org.offpay.wallet;

import org.offpay.api.ApiJson;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiCall;
import org.offpay.client.WalletCalls;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/** A signed write to the bank. It is stored from before it is sent until it is answered. */
record BankWrite(long sequence, Operation<?> operation) {
  private static final int ISSUE_ALLOWANCE = 1;
  private static final int REFUND = 2;

  /** The arguments of a write whose answer has type {@code R}. */
  sealed interface Operation<R> {
    Object request();

    ApiCall<R> createCall(WalletCalls calls, long sequence);

    default void storeAnswer(Account account, R answer) {}
  }

  record IssueAllowance(AllowanceRequest request) implements Operation<IssuedAllowance> {
    @Override
    public ApiCall<IssuedAllowance> createCall(WalletCalls calls, long sequence) {
      return calls.issueAllowance(request, sequence);
    }

    @Override
    public void storeAnswer(Account account, IssuedAllowance answer) {
      account.storeIssuedAllowance(answer.signedAllowance());
    }
  }

  record Refund(RefundRequest request) implements Operation<RefundResult> {
    @Override
    public ApiCall<RefundResult> createCall(WalletCalls calls, long sequence) {
      return calls.refundPayment(request, sequence);
    }
  }

  static BankWrite readFrom(ByteReader reader) {
    long sequence = reader.readInt64();
    int type = reader.readUint8();
    byte[] json = reader.readSizedBytes();
    return new BankWrite(
        sequence,
        switch (type) {
          case ISSUE_ALLOWANCE ->
              new IssueAllowance(ApiJson.readRequest(json, AllowanceRequest.class));
          case REFUND -> new Refund(ApiJson.readRequest(json, RefundRequest.class));
          default -> throw new MalformedMessageException("stored write has unknown type " + type);
        });
  }

  byte[] encode() {
    return new ByteWriter()
        .writeInt64(sequence)
        .writeUint8(operation instanceof Refund ? REFUND : ISSUE_ALLOWANCE)
        .writeSizedBytes(ApiJson.write(operation.request()))
        .toBytes();
  }
}
