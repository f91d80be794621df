package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.WalletSummary.Totals;
import org.offpay.wallet.store.MemoryWalletStore;

/** Runs one scenario. The header of {@code phone/wallet-scenarios.txt} describes the steps. */
final class ScenarioRunner implements AutoCloseable {
  private final TestBank bank = new TestBank();
  private final Map<String, TestPhone> phones = new HashMap<>();
  private final Map<String, PaymentRequest> requests = new HashMap<>();
  private final Map<String, Verdict> verdicts = new HashMap<>();
  private final Map<String, PaymentReply> replies = new HashMap<>();
  private final Map<String, PaymentRecord> payments = new HashMap<>();
  private final Map<String, Acknowledgement> acknowledgements = new HashMap<>();

  private record Step(
      String actor,
      String verb,
      String argument,
      Map<String, String> options,
      boolean isRecording,
      List<String> observations) {
    static Step parse(String line, boolean isRecording) {
      List<String> words = new ArrayList<>();
      Map<String, String> options = new HashMap<>();
      for (String word : line.split(" ", -1)) {
        String[] parts = word.split("=", 2);
        if (parts.length == 2) {
          options.put(parts[0], parts[1]);
        } else {
          words.add(word);
        }
      }
      return new Step(
          words.get(0),
          words.get(1),
          words.size() > 2 ? words.get(2) : "",
          options,
          isRecording,
          new ArrayList<>());
    }

    long getNumber() {
      return Long.parseLong(argument);
    }

    String takeOption(String key) {
      return options.remove(key);
    }

    long takeAmount(String key) {
      return options.containsKey(key) ? Long.parseLong(takeOption(key)) : 0;
    }

    void assertAmount(String key, long actual) {
      assertOption(key, actual, "0");
    }

    void assertOption(String key, Object actual, String defaultValue) {
      if (!isRecording) {
        options.putIfAbsent(key, defaultValue);
      }
      assertOption(key, actual);
    }

    void assertOption(String key, Object actual) {
      observations.add(" " + key + "=" + actual.toString().toLowerCase(Locale.ROOT));
      if (options.containsKey(key)) {
        assertThat(actual.toString()).as(key).isEqualToIgnoringCase(takeOption(key));
      }
    }
  }

  ScenarioRunner() {
    bank.limitPayments();
  }

  /** Runs a step and asserts its expectations. */
  void checkStep(String line) {
    Step step = Step.parse(line, /* isRecording= */ false);
    String expectedError = step.takeOption("error");
    bank.setDropsAnswers("lost".equals(step.takeOption("answer")));
    if (expectedError != null) {
      TestPhone.assertRefused(
          WalletException.Code.valueOf(expectedError.toUpperCase(Locale.ROOT)),
          () -> runStep(step));
    } else if (bank.dropsAnswers()) {
      assertThatThrownBy(() -> runStep(step), line).isInstanceOf(IOException.class);
    } else {
      assertThatCode(() -> runStep(step)).as(line).doesNotThrowAnyException();
    }
    assertThat(step.options()).as("unused options of '%s'", line).isEmpty();
  }

  /** Runs a step without expectations, and returns it with all that was observed as such. */
  String recordStep(String line) throws IOException {
    Step step = Step.parse(line, /* isRecording= */ true);
    try {
      runStep(step);
    } catch (WalletException e) {
      return line + " error=" + e.getCode().name().toLowerCase(Locale.ROOT);
    }
    return line + String.join("", step.observations());
  }

  Optional<PaymentRecord> findPayment(String actor, String paymentName) {
    return phones.get(actor).wallet.findPayment(payments.get(paymentName).computeId());
  }

  long getSpendableAmount(String actor) {
    return phones.get(actor).wallet.getSummary().computeSpendableAmount();
  }

  @Override
  public void close() {
    bank.close();
  }

  private void runStep(Step step) throws IOException {
    if (step.actor().equals("bank")) {
      runBankStep(step);
    } else {
      runPhoneStep(
          phones.computeIfAbsent(
              step.actor(),
              name -> TestPhone.createWithCounter(bank, name, new MemoryWalletStore())),
          step);
    }
  }

  private void runBankStep(Step step) {
    switch (step.verb()) {
      case "deliver" ->
          verdicts.put(step.argument(), bank.decidePacket(payments.get(step.argument()).packet()));
      case "backup" -> bank.createBackup();
      case "restore" -> bank.restoreBackup();
      case "expect" -> step.assertOption("rejections", bank.ledger.rejectionCount);
      case "pay_claims" -> bank.ledger.payClaims();
      case "advance" -> bank.advanceTime(TimeUnit.HOURS.toMillis(step.getNumber()));
      case "currency" ->
          bank.currency = new Currency(step.argument(), (int) step.takeAmount("digits"));
      case "revoke" -> {
        if (Boolean.parseBoolean(step.takeOption("sealing"))) {
          bank.revokeKey(KeyPurpose.SEALING);
        }
        bank.revokeSigningKey();
      }
      default -> throw new AssertionError("unknown verb " + step.verb());
    }
  }

  private void runPhoneStep(TestPhone phone, Step step) throws IOException {
    Wallet wallet = phone.wallet;
    switch (step.verb()) {
      case "load" -> step.assertOption("result", loadAmount(phone, step.getNumber()), "loaded");
      case "freeze" -> bank.frozenWallets.add(wallet.getId());
      case "unload" -> phone.online.unloadAllowances();
      case "limit" -> wallet.setPayerLimit(step.getNumber());
      case "sell" -> requests.put(step.takeOption("as"), wallet.requestPayment(step.getNumber()));
      case "cancel" -> wallet.cancelRequest(getRequestId(step.argument()));
      case "pay" -> payRequest(wallet, step.argument(), step.takeOption("as"));
      case "accept" -> acceptPayment(phone, step);
      case "confirm" -> wallet.confirmPayment(acknowledgements.get(step.argument()));
      case "refund" -> phone.online.refundPayment(getPaymentId(step), step.takeAmount("amount"));
      case "sync" -> phone.online.synchronize();
      case "clock" -> phone.clockErrorMillis = TimeUnit.HOURS.toMillis(step.getNumber());
      case "clone" -> phone.resetAllowances();
      case "replace_key" -> phones.put(step.actor(), phone.replaceKey(bank));
      case "learn" ->
          wallet.addKeys(
              step.argument().equals("keys") ? bank.keys.getCertificates() : List.of(),
              bank.keys.getRevocations());
      case "receive" -> wallet.applyVerdicts(List.of(verdicts.get(step.argument())));
      case "claim" ->
          step.assertOption(
              "state",
              wallet.listClaims().stream()
                  .filter(claim -> claim.paymentId().equals(getPaymentId(step)))
                  .map(claim -> claim.state().name())
                  .findAny()
                  .orElse("none"));
      case "totals" -> assertTotals(wallet.getSummary(), step);
      case "payment" -> assertPayment(wallet.findPayment(getPaymentId(step)), step);
      case "expect" -> assertWallet(wallet, step);
      default -> throw new AssertionError("unknown verb " + step.verb());
    }
  }

  private static String loadAmount(TestPhone phone, long amount) throws IOException {
    try {
      WriteResult<?> result =
          phone.online.loadAllowance(AllowanceRequest.of(amount), null, ignored -> {});
      return result.isRepetition() ? "repeated" : "loaded";
    } catch (ApiException refusal) {
      return "refused";
    } catch (WalletException e) {
      assertThat(e.getCode()).isEqualTo(WalletException.Code.LOAD_OUTCOME_UNKNOWN);
      return "unknown";
    }
  }

  private void payRequest(Wallet wallet, String requestName, String paymentName) {
    replies.put(paymentName, wallet.payRequest(requests.get(requestName)));
    payments.put(paymentName, wallet.findPayment(getRequestId(requestName)).orElseThrow());
  }

  private void acceptPayment(TestPhone phone, Step step) {
    PaymentReply reply = replies.get(step.argument());
    String otherRequestName = step.takeOption("via");
    Acceptance acceptance =
        phone.wallet.acceptPayment(
            otherRequestName == null
                ? reply
                : phone.redirectReply(reply, requests.get(otherRequestName)));
    acknowledgements.put(step.argument(), acceptance.acknowledgement());
    step.assertOption("status", acceptance.getStatus());
    step.assertOption(
        "result", acceptance.evaluateSale(phone.wallet.findLatestRequestAmount().orElseThrow()));
  }

  private static void assertTotals(WalletSummary summary, Step step) {
    Totals totals = step.argument().equals("sent") ? summary.sent() : summary.received();
    step.assertAmount("pending", totals.pending());
    step.assertAmount("settled", totals.settled());
    step.assertAmount("rejected", totals.rejected());
    step.assertAmount("declined", totals.declined());
    step.assertAmount("refunded", totals.refunded());
    step.assertAmount("refund_due", totals.refundDue());
  }

  private static void assertPayment(Optional<PaymentRecord> found, Step step) {
    step.assertOption("state", found.map(record -> record.state().name()).orElse("absent"));
    found.ifPresent(
        record -> {
          step.assertOption("declined", record.isDeclined());
          step.assertOption("unscanned", record.isUnscanned());
          step.assertOption("refunded", record.refundedAmount());
          step.assertOption("receipt", record.verdict() != null && record.verdict().isReceipt());
        });
  }

  private void assertWallet(Wallet wallet, Step step) {
    step.assertOption("spendable", wallet.getSummary().computeSpendableAmount());
    step.assertOption("balance", bank.getBalanceChange(wallet.getId()));
    RequestId openId = wallet.findOpenRequestId().orElse(null);
    step.assertOption(
        "open",
        requests.keySet().stream()
            .filter(name -> getRequestId(name).equals(openId))
            .findAny()
            .orElse(openId == null ? "none" : openId.toString()));
  }

  private RequestId getRequestId(String name) {
    return requests.get(name).terms().requestId();
  }

  private PaymentId getPaymentId(Step step) {
    return payments.get(step.argument()).computeId();
  }
}
