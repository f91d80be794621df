package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.client.BankCalls;
import org.offpay.protocol.OpenWriteType;

/**
 * Pays claims and applies open writes. One can fund another, so it repeats them until none
 * succeeds.
 */
final class RecoveryRun {
  private final BankSession bank;
  private final boolean overridesHold;
  private final boolean approvesHeldWrites;
  private final List<Claim> paidClaims = new ArrayList<>();
  private final List<OpenWriteDetails> closedWrites = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();

  /** Reads the items that are still to be done. */
  interface Selector {
    RecoveryItems selectItems() throws IOException;
  }

  RecoveryRun(BankSession bank, boolean overridesHold, boolean approvesHeldWrites) {
    this.bank = bank;
    this.overridesHold = overridesHold;
    this.approvesHeldWrites = approvesHeldWrites;
  }

  /**
   * Returns what it has paid or closed. The bank covers a claim only once nothing else can fund it.
   */
  RecoveryItems runRounds(Selector selector, boolean coversShortfall) throws IOException {
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress =
          runRound(selector.selectItems(), false)
              || (coversShortfall && runRound(selector.selectItems(), true));
    }
    return new RecoveryItems(paidClaims, closedWrites);
  }

  /** Returns why items were refused, or could not be done in the last round. */
  List<String> listFailures() {
    return Stream.concat(
            closedWrites.stream()
                .filter(write -> write.state() == OpenWriteDetails.State.REFUSED)
                .map(write -> describeWrite(write) + " is refused: " + write.cause()),
            failures.stream())
        .toList();
  }

  /** Returns the items that wait without a fault. */
  List<String> listNotices() {
    return notices;
  }

  private boolean runRound(RecoveryItems items, boolean coversShortfall) throws IOException {
    int doneCount = paidClaims.size() + closedWrites.size();
    failures.clear();
    notices.clear();
    for (Claim claim :
        items.claims().stream()
            .sorted(Comparator.comparing(claim -> !claim.hasReceipt()))
            .toList()) {
      payClaim(claim, coversShortfall);
    }
    for (OpenWriteDetails write : items.writes()) {
      repeatWrite(write);
    }
    return paidClaims.size() + closedWrites.size() > doneCount;
  }

  private void payClaim(Claim claim, boolean coversShortfall) throws IOException {
    if (claim.heldUntilMillis() != null && !overridesHold) {
      notices.add(
          "Claim %s has no receipt, and one that has may take its place until %s. --override-hold pays it now."
              .formatted(claim.paymentId(), Instant.ofEpochMilli(claim.heldUntilMillis())));
      return;
    }
    try {
      paidClaims.add(bank.execute(BankCalls.payClaim(claim, coversShortfall, overridesHold)));
    } catch (ApiException e) {
      if (e.isRetryable()) {
        throw e;
      }
      failures.add("Claim " + claim.paymentId() + " stays open: " + e.getMessage());
    }
  }

  private void repeatWrite(OpenWriteDetails write) throws IOException {
    boolean isHeld = write.state() == OpenWriteDetails.State.HELD;
    if (isHeld && !approvesHeldWrites) {
      notices.add(
          "%s is held: %s. Have its sender repeat it, or pay or cancel it by its id."
              .formatted(describeWrite(write), write.cause()));
      return;
    }
    try {
      OpenWriteDetails result =
          bank.execute(
              isHeld
                  ? BankCalls.approveHeldWrite(write.id())
                  : BankCalls.decideOpenWrite(write.id(), false));
      if (result.state() != OpenWriteDetails.State.OPEN
          && result.state() != OpenWriteDetails.State.HELD) {
        closedWrites.add(result);
      } else {
        (write.type() == OpenWriteType.ADVANCE ? notices : failures)
            .add(describeWrite(write) + " stays open: " + result.cause());
      }
    } catch (ApiException e) {
      // Its sender has repeated it since it was listed.
      if (!e.hasCode(ErrorCode.NOT_FOUND)) {
        throw e;
      }
    }
  }

  private static String describeWrite(OpenWriteDetails write) {
    return "Write %s (%s %s)"
        .formatted(write.id(), ApiJson.formatEnum(write.type()), write.reference());
  }
}
