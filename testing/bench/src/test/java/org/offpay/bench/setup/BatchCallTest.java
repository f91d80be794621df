package org.offpay.bench.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.client.ApiCall;

class BatchCallTest {
  private static final byte[] EMPTY_BODY = {};

  private final List<List<String>> attempts = new ArrayList<>();

  @Test
  void get_afterOneItemIsRefused_repeatsOnlyThatItem() throws IOException {
    BatchCall<String, String> batch = new BatchCall<>(List.of("a", "b", "c"), this::createCall);

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> batch.get().parseResponse(200, EMPTY_BODY))
        .matches(ApiException::isRetryable);

    assertThat(batch.get().parseResponse(200, EMPTY_BODY)).containsExactly("a", "b", "c");
    assertThat(attempts).containsExactly(List.of("a", "b", "c"), List.of("b"));
  }

  private ApiCall<List<BatchItem<String>>> createCall(List<String> requests) {
    attempts.add(requests);
    return new ApiCall<>(
        "POST",
        "/",
        Map.of(),
        EMPTY_BODY,
        body -> requests.stream().map(this::answerItem).toList());
  }

  private BatchItem<String> answerItem(String request) {
    return request.equals("b") && attempts.size() == 1
        ? new BatchItem<>(null, Problem.of(ErrorCode.UNAVAILABLE, "shard 1 has no leader"))
        : new BatchItem<>(request, null);
  }
}
