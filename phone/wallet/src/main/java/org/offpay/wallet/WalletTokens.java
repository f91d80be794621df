package org.offpay.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.offpay.client.TokenStore;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.sync.DatagramToken;

/** The datagram tokens in a wallet's store. Those of a revoked key are never used. */
public record WalletTokens(Device device) implements TokenStore {
  @Override
  public <T> T updateTokens(Function<List<DatagramToken>, T> update) {
    return device
        .store()
        .runTransaction(
            rows -> {
              List<DatagramToken> stored = Schema.DATAGRAM_TOKENS.find(rows).orElse(List.of());
              List<DatagramToken> tokens = new ArrayList<>(stored);
              BankKeys keys = Schema.BANK_KEYS.get(rows);
              tokens.removeIf(token -> keys.isRevoked(KeyPurpose.SEALING, token.getKeyId()));
              T result = update.apply(tokens);
              if (!tokens.equals(stored)) {
                Schema.DATAGRAM_TOKENS.put(rows, tokens);
              }
              return result;
            });
  }
}
