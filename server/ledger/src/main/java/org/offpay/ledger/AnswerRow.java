package org.offpay.ledger;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.crypto.Sha256;

/**
 * The row that holds the final answer to one write.
 *
 * @param arguments tell a retry from another use of the idempotency key
 */
record AnswerRow(RowStore rows, byte[] key, byte[] arguments) {
  record Value(byte[] arguments, byte[] reply) {}

  /** Returns the row of a write whose idempotency key is the whole of {@code identity}. */
  static AnswerRow ofDigest(RowStore rows, Table table, Object identity) {
    return new AnswerRow(
        rows, table.createKey(Sha256.computeDigest(Cbor.encode(identity))), Table.NO_VALUE);
  }

  /** Returns the stored result, throws the stored refusal, or returns null for a new write. */
  <R> @Nullable R replayAnswer(ShardRequest<R> request) {
    Value stored = Rows.read(rows, key, Value.class);
    if (stored == null) {
      return null;
    }
    if (!Arrays.equals(stored.arguments(), arguments)) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "the external_reference or refund_id was already answered with other arguments; use a new one");
    }
    return ShardCodec.decodeReply(request, stored.reply());
  }

  /** Stores {@code reply}, then returns its result or throws its refusal. */
  <R> R storeAnswer(ShardRequest<R> request, Reply reply) {
    return ShardCodec.decodeReply(request, writeAnswer(reply));
  }

  /** Stores {@code reply}, and returns its encoding. */
  byte[] writeAnswer(Reply reply) {
    byte[] encoded = ShardCodec.encodeReply(reply);
    rows.put(key, Cbor.encode(new Value(arguments, encoded)));
    return encoded;
  }
}
