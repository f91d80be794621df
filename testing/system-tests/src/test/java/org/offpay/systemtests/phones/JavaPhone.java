package org.offpay.systemtests.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Decline;
import org.offpay.client.ApiClient;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import org.offpay.wallet.AllowanceRecord;
import org.offpay.wallet.Device;
import org.offpay.wallet.Direction;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;
import org.offpay.wallet.store.MemorySigningCounter;
import org.offpay.wallet.store.MemoryWalletStore;
import org.offpay.wallet.store.SigningCounter;

/** The Java wallet, with its store in memory. */
final class JavaPhone implements ScriptedPhone {
  private final ApiClient gateways;
  private final BankId bankId;
  private final SigningCounter counter = new MemorySigningCounter();
  private MemoryWalletStore store = new MemoryWalletStore();
  private MemoryWalletStore backup;
  private SigningKey key;
  private SigningKey formerKey;

  JavaPhone(ApiClient gateways, BankId bankId) {
    this.gateways = gateways;
    this.bankId = bankId;
  }

  @Override
  public Answer enrolKey(String code, boolean replacesStore) {
    formerKey = key;
    key = PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    return runAction(() -> OnlineWallet.enrol(createDevice(), gateways, bankId, code));
  }

  @Override
  public Answer loadAmount(long amount, boolean isRetry) {
    return runAction(
        () ->
            connectWallet()
                .loadAllowance(
                    AllowanceRequest.of(amount),
                    null,
                    result -> assertThat(result.isRepetition() && !isRetry).isFalse()));
  }

  @Override
  public Answer unloadAllowances() {
    return runAction(() -> connectWallet().unloadAllowances());
  }

  @Override
  public Answer requestPayment(long amount) {
    return runAction(() -> openWallet().requestPayment(amount));
  }

  @Override
  public Answer cancelRequest(String request) {
    openWallet().cancelRequest(parseMessage(request, PaymentRequest.class).terms().requestId());
    return new Answer(Status.DONE, "");
  }

  @Override
  public Answer payRequest(String request) {
    return runAction(() -> openWallet().payRequest(parseMessage(request, PaymentRequest.class)));
  }

  @Override
  public Answer acceptPayment(String reply) {
    return runAction(
        () ->
            openWallet().acceptPayment(parseMessage(reply, PaymentReply.class)).acknowledgement());
  }

  @Override
  public Answer confirmPayment(String acknowledgement) {
    return runAction(
        () -> openWallet().confirmPayment(parseMessage(acknowledgement, Acknowledgement.class)));
  }

  @Override
  public Answer refundPayment(String paymentId, long amount, boolean isRetry) {
    return runAction(() -> connectWallet().refundPayment(PaymentId.parse(paymentId), amount));
  }

  @Override
  public Answer synchronizeWallet() {
    return runAction(() -> connectWallet().synchronize());
  }

  @Override
  public Answer refundDeviceDeclines() {
    return runAction(
        () -> {
          for (Decline decline : connectWallet().synchronize().deviceDeclines()) {
            connectWallet().refundPayment(decline.createRefundRequest());
          }
          return "";
        });
  }

  @Override
  public void saveBackup() {
    backup = store.copyStore();
  }

  @Override
  public void restoreBackup() {
    store = backup.copyStore();
  }

  @Override
  public Holdings readHoldings() {
    Wallet wallet = openWallet();
    return new Holdings(
        wallet.listPayments(Long.MAX_VALUE, Integer.MAX_VALUE).stream()
            .filter(record -> record.direction() != Direction.UNLOADED)
            .map(
                record ->
                    new Entry(
                        record.computeId().toString(),
                        record.getPayment().allowanceId().toString(),
                        record.direction() == Direction.RECEIVED,
                        record.getPayment().amount(),
                        ApiJson.formatEnum(record.state()),
                        record.refundedAmount(),
                        record.isDeclined()))
            .toList(),
        wallet.getSummary().allowances().stream()
            .collect(
                Collectors.toMap(
                    record -> record.getTerms().id().toString(),
                    AllowanceRecord::getRemainingAmount)));
  }

  private Device createDevice() {
    return Device.of(store, key).withSigningCounter(counter).withFormerKey(formerKey);
  }

  private Wallet openWallet() {
    return Wallet.open(createDevice());
  }

  private OnlineWallet connectWallet() {
    return new OnlineWallet(openWallet(), gateways);
  }

  private static <M extends PeerMessage> M parseMessage(String text, Class<M> type) {
    return PeerText.parseMessage(text).requireType(type);
  }

  private static Answer runAction(Callable<?> action) {
    try {
      return new Answer(
          Status.DONE,
          action.call() instanceof PeerMessage message ? PeerText.formatMessage(message) : "");
    } catch (WalletException e) {
      boolean isUnknown = e.getCode() == WalletException.Code.LOAD_OUTCOME_UNKNOWN;
      return new Answer(isUnknown ? Status.OUTCOME_UNKNOWN : Status.REFUSED, e.getMessage());
    } catch (ApiException e) {
      return new Answer(e.isRetryable() ? Status.FAILED : Status.REFUSED, e.getMessage());
    } catch (IOException e) {
      return new Answer(Status.FAILED, e.toString());
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
