package org.offpay.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/** The arguments of a load. Its identity is {@code reference}, or {@code terms} if that is null. */
record LoadRequest(AllowanceRequest terms, @Nullable String reference) {
  /** Marks a load that no caller repeats. {@link Requests#checkReference} refuses it from one. */
  private static final String TOP_UP_REFERENCE = "\ufffd";

  /** Marks a top-up whose ceiling includes the remainders that it replaces. */
  private static final String RENEWAL_REFERENCE = TOP_UP_REFERENCE + "renewal";

  static LoadRequest ofRenewal(AllowanceRequest terms) {
    return new LoadRequest(terms, RENEWAL_REFERENCE);
  }

  static LoadRequest ofTopUp(AllowanceRequest terms) {
    return new LoadRequest(terms, TOP_UP_REFERENCE);
  }

  boolean isTopUp() {
    return TOP_UP_REFERENCE.equals(reference) || isRenewal();
  }

  boolean isRenewal() {
    return RENEWAL_REFERENCE.equals(reference);
  }

  boolean isSameLoad(LoadRequest other) {
    return reference != null ? reference.equals(other.reference) : equals(other);
  }

  static LoadRequest readFrom(ByteReader reader) {
    AllowanceRequest terms = Schema.readJson(reader, AllowanceRequest.class);
    String reference = new String(reader.readSizedBytes(), UTF_8);
    return new LoadRequest(terms, reference.isEmpty() ? null : reference);
  }

  byte[] encode() {
    return new ByteWriter()
        .writeSizedBytes(ApiJson.write(terms))
        .writeSizedBytes(Objects.toString(reference, "").getBytes(UTF_8))
        .toBytes();
  }
}
