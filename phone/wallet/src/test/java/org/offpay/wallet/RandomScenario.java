package org.offpay.wallet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Draws the steps of a scenario, and records what the Java wallet does in each. */
final class RandomScenario {
  private static final List<String> PAYERS = List.of("ann", "bob");
  private static final List<String> SELLERS = List.of("shop", "stall");

  /** It never synchronizes and is not observed, because each runner modifies it in its own way. */
  private static final String DOUBLE_SPENDER = "eve";

  /** Few, so that sales often have the same price. */
  private static final List<Integer> PRICES = List.of(100, 100, 100, 350, 900);

  private static final int UPLOAD_DEADLINE_HOURS = 192;

  private record Request(String name, String seller) {}

  private record Payment(String name, String payer, Request request) {}

  private final ScenarioRunner runner;
  private final Random random;
  private final List<String> lines = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private final List<Payment> payments = new ArrayList<>();
  private final List<Payment> scannedPayments = new ArrayList<>();
  private final Set<String> onlinePhones = new HashSet<>();
  private int elapsedHours;

  private RandomScenario(ScenarioRunner runner, long seed) {
    this.runner = runner;
    this.random = new Random(seed);
  }

  /** Returns the scenario's text, in which each observation is an expectation. */
  static String recordScenario(long seed, int stepCount) throws IOException {
    try (ScenarioRunner runner = new ScenarioRunner()) {
      RandomScenario scenario = new RandomScenario(runner, seed);
      scenario.runSteps(stepCount);
      return "scenario seed " + seed + "\n" + String.join("\n", scenario.lines) + "\n";
    }
  }

  private void runSteps(int stepCount) throws IOException {
    for (String payer : PAYERS) {
      runLine(payer + " load 2000");
    }
    runLine(DOUBLE_SPENDER + " load 2000");
    for (String seller : SELLERS) {
      requestPayment(seller);
    }
    runLine("bank backup");
    for (int index = 0; index < stepCount; index++) {
      runRandomStep();
    }
    // The second round shows the payers their refunds.
    for (String phone : List.of("ann", "bob", "shop", "stall", "ann", "bob")) {
      runAndObserve(phone, "sync");
      observePayments(phone, payments);
    }
  }

  private void runRandomStep() throws IOException {
    String payer = pickItem(PAYERS);
    String seller = pickItem(SELLERS);
    String phone = random.nextBoolean() ? payer : seller;
    int draw = random.nextInt(106);
    if (draw < 16) {
      requestPayment(seller);
    } else if (draw < 36 || payments.isEmpty()) {
      payRequest(payer, pickRecent(requests));
    } else if (draw < 54 || scannedPayments.isEmpty()) {
      scanPayment(pickRecent(payments));
    } else if (draw < 60) {
      Payment payment = pickRecent(scannedPayments);
      runAndObserve(payment.payer(), "confirm " + payment.name());
    } else if (draw < 65) {
      Request request = pickRecent(requests);
      runAndObserve(request.seller(), "cancel " + request.name());
    } else if (draw < 77) {
      runAndObserve(phone, "sync");
    } else if (draw < 81) {
      // An online phone synchronizes after each of its steps.
      if (!onlinePhones.add(phone)) {
        onlinePhones.remove(phone);
      }
    } else if (draw < 84) {
      runAndObserve(seller, "limit " + pickItem(List.of(0, 200, 450, 5000)));
    } else if (draw < 87) {
      runAndObserve(payer, "sync");
      runAndObserve(payer, "load " + pickItem(List.of(500, 2000)));
    } else if (draw < 91) {
      refundPayment(pickItem(payments));
    } else if (draw < 95) {
      deliverPayment(pickRecent(payments));
    } else {
      runRareStep(payer, phone);
    }
  }

  private void runRareStep(String payer, String phone) throws IOException {
    switch (random.nextInt(12)) {
      case 0, 7, 8 -> {
        for (String seller : SELLERS) {
          requestPayment(seller);
          runLine(DOUBLE_SPENDER + " clone");
          payRequest(DOUBLE_SPENDER, requests.get(requests.size() - 1));
        }
      }
      case 1 -> {
        runLine(payer + " sync");
        // The web wallet refuses to unload nothing.
        if (runner.getSpendableAmount(payer) > 0) {
          runLine(payer + " unload");
          runAndObserve(payer, "sync");
        }
      }
      case 2 -> runLine("bank backup");
      case 3 -> {
        runLine("bank restore");
        runLine("bank backup");
      }
      case 4 -> runLine("bank pay_claims");
      case 5 -> runLine("bank revoke");
      case 6 -> runAndObserve(phone, "learn keys");
      default -> advanceTime(pickItem(List.of(1, 1, 7, 25)));
    }
  }

  /** The Java wallet's test bank releases no escrow, so no upload deadline may pass. */
  private void advanceTime(int hours) throws IOException {
    if (elapsedHours + hours < UPLOAD_DEADLINE_HOURS) {
      elapsedHours += hours;
      runLine("bank advance " + hours);
    }
  }

  private void requestPayment(String seller) throws IOException {
    Request request = new Request("r" + requests.size(), seller);
    if (tryLine(seller + " sell " + pickItem(PRICES) + " as=" + request.name())) {
      requests.add(request);
      observePhone(seller);
    }
  }

  private void payRequest(String payer, Request request) throws IOException {
    // A repeated payment differs by design: the web wallet opens it, and Java's refuses.
    if (payments.stream()
        .anyMatch(paid -> paid.payer().equals(payer) && paid.request().equals(request))) {
      return;
    }
    Payment payment = new Payment("p" + payments.size(), payer, request);
    if (tryLine(payer + " pay " + request.name() + " as=" + payment.name())) {
      payments.add(payment);
      observePhone(payer);
    }
  }

  private void scanPayment(Payment payment) throws IOException {
    Request other = pickRecent(requests);
    String seller = payment.request().seller();
    boolean isRedirected = random.nextInt(8) == 0 && other.seller().equals(seller);
    scannedPayments.add(payment);
    runAndObserve(
        seller, "accept " + payment.name() + (isRedirected ? " via=" + other.name() : ""));
  }

  /** A refund is a call in Java and a queued write in the web wallet, so both synchronize. */
  private void refundPayment(Payment payment) throws IOException {
    String seller = payment.request().seller();
    runAndObserve(seller, "sync");
    long refundableAmount =
        runner
            .findPayment(seller, payment.name())
            .filter(record -> record.state() == PaymentState.SETTLED)
            .map(record -> record.getPayment().amount() - record.refundedAmount())
            .orElse(0L);
    if (refundableAmount > 0) {
      long amount = random.nextBoolean() ? refundableAmount : random.nextLong(refundableAmount) + 1;
      runLine(seller + " refund " + payment.name() + " amount=" + amount);
      runAndObserve(seller, "sync");
    }
  }

  private void deliverPayment(Payment payment) throws IOException {
    runLine("bank deliver " + payment.name());
    if (random.nextBoolean()) {
      runAndObserve(payment.payer(), "receive " + payment.name());
    }
  }

  private void runAndObserve(String phone, String step) throws IOException {
    if (!phone.equals(DOUBLE_SPENDER)) {
      runLine(phone + " " + step);
      observePhone(phone);
    }
  }

  private void observePhone(String phone) throws IOException {
    if (phone.equals(DOUBLE_SPENDER)) {
      return;
    }
    if (onlinePhones.contains(phone)) {
      runLine(phone + " sync");
    }
    runLine(phone + " expect");
    runLine(phone + " totals " + (PAYERS.contains(phone) ? "sent" : "received"));
    observePayments(phone, payments.subList(Math.max(0, payments.size() - 3), payments.size()));
  }

  private void observePayments(String phone, List<Payment> observed) throws IOException {
    for (Payment payment : observed) {
      if (List.of(payment.payer(), payment.request().seller()).contains(phone)) {
        runLine(phone + " payment " + payment.name());
      }
    }
  }

  private boolean tryLine(String line) throws IOException {
    runLine(line);
    return !lines.get(lines.size() - 1).contains(" error=");
  }

  private void runLine(String line) throws IOException {
    lines.add(runner.recordStep(line));
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private <T> T pickRecent(List<T> items) {
    return pickItem(items.subList(Math.max(0, items.size() - 1 - random.nextInt(4)), items.size()));
  }
}
