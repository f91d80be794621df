package org.offpay.client;

import java.io.IOException;
import java.time.Clock;
import java.util.function.Function;
import org.offpay.api.ApiException;
import org.offpay.protocol.BankId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;

/**
 * Sends one wallet's signed calls. If the bank refuses a call's expiry, the client adopts the
 * bank's time and signs again, so it works on a phone whose clock is wrong.
 *
 * <pre>{@code
 * Balance balance = client.execute(calls -> calls.getBalance(Consistency.STRONG));
 * }</pre>
 */
public final class WalletClient {
  private final ApiClient gateways;
  private final BankId bankId;
  private final WalletId wallet;
  private final SigningKey key;
  private final Clock clock;
  private volatile long clockOffsetMillis;

  public WalletClient(
      ApiClient gateways, BankId bankId, WalletId wallet, SigningKey key, Clock clock) {
    this.gateways = gateways;
    this.bankId = bankId;
    this.wallet = wallet;
    this.key = key;
    this.clock = clock;
  }

  /** Sends the call that {@code createCall} builds. It fails as {@link ApiClient#execute} does. */
  public <R> R execute(Function<WalletCalls, ApiCall<R>> createCall) throws IOException {
    try {
      return signAndSend(createCall);
    } catch (ApiException e) {
      Long bankTimeMillis = e.getProblem().bankTimeMillis();
      if (bankTimeMillis == null) {
        throw e;
      }
      clockOffsetMillis = bankTimeMillis - clock.millis();
      return signAndSend(createCall);
    }
  }

  private <R> R signAndSend(Function<WalletCalls, ApiCall<R>> createCall) throws IOException {
    long bankTimeMillis = clock.millis() + clockOffsetMillis;
    return gateways.execute(createCall.apply(new WalletCalls(bankId, wallet, key, bankTimeMillis)));
  }
}
