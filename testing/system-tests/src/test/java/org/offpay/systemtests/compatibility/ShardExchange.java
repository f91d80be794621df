package org.offpay.systemtests.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.offpay.api.ApiJson;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledgerclient.LedgerClient;

/** An encoded query and its reply, with their decoded values. The Raft logs hold the commands. */
record ShardExchange(byte[] request, byte[] reply, JsonNode values) {
  static ShardExchange recordExchange(LedgerClient ledger, int shard, Query<?> query) {
    byte[] request = ShardCodec.encodeRequest(query);
    byte[] reply = ShardCodec.encodeReply(new Reply.Success(ledger.callShard(shard, query).join()));
    return new ShardExchange(request, reply, decodeValues(request, reply));
  }

  void assertDecodable() {
    RecordedAnswers.assertContainsJson("exchange", decodeValues(request, reply), values);
  }

  private static JsonNode decodeValues(byte[] request, byte[] reply) {
    ShardRequest<?> query = ShardCodec.decodeRequest(request);
    return ApiJson.toTree(
        List.of(query.getClass().getSimpleName(), query, ShardCodec.decodeReply(query, reply)));
  }
}
