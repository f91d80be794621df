package org.offpay.bench.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.client.RetrySchedule;

/** The retries of one phone: its own order of the gateways, and the shipped client's delays. */
final class Failover {
  private final List<Integer> gateways;
  private final RetrySchedule schedule;
  private int index;

  Failover(int gatewayCount, int failedGateway) {
    gateways =
        IntStream.range(0, gatewayCount).boxed().collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(gateways, ThreadLocalRandom.current());
    index = gateways.indexOf(failedGateway);
    schedule = new RetrySchedule(gatewayCount, ThreadLocalRandom.current());
  }

  int takeNextGateway() {
    return gateways.get(++index % gateways.size());
  }

  long drawDelayMillis(Attempt failedAttempt) {
    Response response = failedAttempt.response();
    return response == null
        ? schedule.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0)
        : schedule.drawDelayMillis(
            response.status(), TimeUnit.SECONDS.toMillis(response.retryAfterSeconds()));
  }
}
