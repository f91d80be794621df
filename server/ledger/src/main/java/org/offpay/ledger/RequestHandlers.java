package org.offpay.ledger;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardRequest;

/** Maps request types to the functions that answer them. */
final class RequestHandlers {
  private final Map<Class<?>, Function<Object, Object>> handlers = new HashMap<>();

  <R, Q extends ShardRequest<R>> void add(Class<Q> type, Function<Q, R> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  Reply handle(ShardRequest<?> request) {
    Function<Object, Object> handler = handlers.get(request.getClass());
    if (handler == null) {
      throw new IllegalArgumentException("no handler for " + request.getClass().getSimpleName());
    }
    return Reply.capture(() -> handler.apply(request));
  }
}
