package org.offpay.bench.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.client.ApiCall;
import org.offpay.client.DatagramExchange;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;

/** A sync message, which either transport can carry. */
interface SyncOperation extends RetriedRequest {
  boolean prefersDatagrams();

  /** Returns the part that is still unanswered. {@code token} is null for HTTPS. */
  SyncRequest createRequest(@Nullable DatagramToken token, int tokenCount);

  /**
   * Stores the answer to one datagram of the latest request, and returns its new verdicts' count.
   */
  int handleAnswer(DatagramExchange.Answer answer, Attempt attempt);

  /** Ends an exchange of datagrams, and returns whether the operation is complete. */
  boolean finishDatagrams(Attempt attempt);

  @Override
  default ApiCall<?> createCall() {
    return PublicCalls.synchronize(createRequest(null, 0));
  }

  /** Returns null if an attempt over HTTPS failed as a whole. */
  static @Nullable SyncResponse parseResponse(Attempt attempt) {
    Response response = attempt.response();
    try {
      return response == null
          ? null
          : (SyncResponse) response.call().parseResponse(response.status(), response.body());
    } catch (IOException | ApiException refusedOrMalformed) {
      return null;
    }
  }
}
