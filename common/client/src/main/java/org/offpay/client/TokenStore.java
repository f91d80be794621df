package org.offpay.client;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;

/** A phone's unused datagram tokens, oldest first. */
public interface TokenStore {
  /** Applies {@code update} to a modifiable list of the tokens, and stores the list atomically. */
  <T> T updateTokens(Function<List<DatagramToken>, T> update);

  /** Returns a store that lasts as long as the process. */
  static TokenStore createVolatile() {
    List<DatagramToken> tokens = new ArrayList<>();
    return new TokenStore() {
      @Override
      public synchronized <T> T updateTokens(Function<List<DatagramToken>, T> update) {
        return update.apply(tokens);
      }
    };
  }

  /** Returns how many tokens the phone should ask for. */
  default int countMissing() {
    return updateTokens(tokens -> Math.max(0, SyncRequest.MAX_TOKEN_COUNT - tokens.size()));
  }

  /** Removes a token before its use, so that not even a crash links two synchronizations. */
  default Optional<DatagramToken> takeToken() {
    return updateTokens(
        tokens -> tokens.isEmpty() ? Optional.empty() : Optional.of(tokens.remove(0)));
  }

  /** Adds a gateway's tokens. They replace those of another key, which the bank may have lost. */
  default void addTokens(List<DatagramToken> issued) {
    if (!issued.isEmpty()) {
      updateTokens(
          tokens -> {
            tokens.removeIf(token -> token.getKeyId() != issued.get(0).getKeyId());
            int missingCount = Math.max(0, SyncRequest.MAX_TOKEN_COUNT - tokens.size());
            return tokens.addAll(issued.stream().limit(missingCount).collect(toList()));
          });
    }
  }
}
