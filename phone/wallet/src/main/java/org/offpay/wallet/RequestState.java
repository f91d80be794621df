package org.offpay.wallet;

import org.offpay.protocol.encoding.ByteReader;

/** What has happened to a request that this wallet issued, apart from an accepted payment. */
enum RequestState {
  UNANSWERED(0),
  /** Still open, but the declined payer will not pay it again. */
  REPLY_DECLINED(1),
  /** The statement lists a payment for it. */
  PAID_UNSCANNED(2),
  CANCELLED(3);

  private final int code;

  RequestState(int code) {
    this.code = code;
  }

  static RequestState readFrom(ByteReader reader) {
    return reader.readCode("request state", values(), state -> state.code);
  }

  byte[] encode() {
    return new byte[] {(byte) code};
  }
}
