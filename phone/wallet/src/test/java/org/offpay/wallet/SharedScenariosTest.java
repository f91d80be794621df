package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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

/** Runs the scenarios that the web wallet also runs. The file's header describes the steps. */
class SharedScenariosTest {
  private static final Path SCENARIO_FILE = Path.of("../wallet-scenarios.txt");

  @AutoClose private final TestBank bank = new TestBank();
  private final Map<String, TestPhone> phones = new HashMap<>();
  private final Map<String, PaymentRequest> requests = new HashMap<>();
  private final Map<String, Verdict> verdicts = new HashMap<>();
  private final Map<String, PaymentReply> replies = new HashMap<>();
  private final Map<String, PaymentRecord> payments = new HashMap<>();
  private final Map<String, Acknowledgement> acknowledgements = new HashMap<>();

  private record Step(String actor, String verb, String argument, Map<String, String> options) {
    static Step parse(String line) {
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
      return new Step(words.get(0), words.get(1), words.size() > 2 ? words.get(2) : "", options);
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

    void assertOption(String key, Object actual) {
      if (options.containsKey(key)) {
        assertThat(actual.toString()).as(key).isEqualToIgnoringCase(takeOption(key));
      }
    }
  }

  static Stream<Named<List<String>>> listScenarios() throws IOException {
    return Stream.of(Files.readString(SCENARIO_FILE).split("\nscenario ", -1))
        .skip(1)
        .map(text -> text.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).toList())
        .map(lines -> Named.of(lines.get(0), lines.subList(1, lines.size())));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void runSteps_sharedScenario_meetsEveryExpectation(List<String> lines) {
    bank.limitPayments();
    for (String line : lines) {
      Step step = Step.parse(line);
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
      case "load" -> {
        step.options().putIfAbsent("result", "loaded");
        String expected = step.takeOption("result");
        assertThat(loadAmount(phone, step.getNumber())).isEqualTo(expected);
      }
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
    assertThat(step.argument().equals("sent") ? summary.sent() : summary.received())
        .isEqualTo(
            new Totals(
                step.takeAmount("pending"),
                step.takeAmount("settled"),
                step.takeAmount("rejected"),
                step.takeAmount("declined"),
                step.takeAmount("refunded"),
                step.takeAmount("refund_due")));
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
    String openName = step.takeOption("open");
    if (openName != null) {
      assertThat(wallet.findOpenRequestId().orElse(null))
          .isEqualTo(openName.equals("none") ? null : getRequestId(openName));
    }
  }

  private RequestId getRequestId(String name) {
    return requests.get(name).terms().requestId();
  }

  private PaymentId getPaymentId(Step step) {
    return payments.get(step.argument()).computeId();
  }
}
