package org.offpay.bench.setup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.offpay.api.ApiException;
import org.offpay.api.bank.BatchItem;
import org.offpay.client.ApiCall;

/**
 * Builds the attempts of a batch call. Each carries only the items that have no result yet, so a
 * batch makes progress on a cluster that refuses part of every attempt.
 */
final class BatchCall<Q, R> implements Supplier<ApiCall<List<R>>> {
  private final List<Q> requests;
  private final Function<List<Q>, ApiCall<List<BatchItem<R>>>> callFactory;
  private final Map<Integer, R> resultsByIndex = new TreeMap<>();

  BatchCall(List<Q> requests, Function<List<Q>, ApiCall<List<BatchItem<R>>>> callFactory) {
    this.requests = requests;
    this.callFactory = callFactory;
  }

  @Override
  public ApiCall<List<R>> get() {
    int[] indexes =
        IntStream.range(0, requests.size())
            .filter(index -> !resultsByIndex.containsKey(index))
            .toArray();
    return callFactory
        .apply(IntStream.of(indexes).mapToObj(requests::get).toList())
        .map(items -> collectResults(indexes, items));
  }

  private List<R> collectResults(int[] indexes, List<BatchItem<R>> items) {
    ApiException failure = null;
    for (int position = 0; position < indexes.length; position++) {
      try {
        resultsByIndex.put(indexes[position], items.get(position).requireResult());
      } catch (ApiException exception) {
        failure = exception;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return List.copyOf(resultsByIndex.values());
  }
}
