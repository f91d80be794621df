package org.offpay.ledger;

import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.SetExpiryMargin;

/**
 * Draws what one shard's leaders and operator do to its expiry, and computes the expected expiry
 * time. The shard starts under the rule of the first releases, and reaches format 6 at a random
 * entry.
 */
final class SimulatedExpiry {
  private static final int MAX_MARGIN_MILLIS = 600;

  private final Random random;
  private final @Nullable ShardControls controls;
  private int remainingLegacyEntryCount;
  private boolean isUpgraded;
  private boolean isStopped;
  private long previousEntryMillis;
  private long runningMillis;
  private long cursorMillis;
  private long marginMillis;
  private long policyVersion;
  private long expiryMillis;

  SimulatedExpiry(Random random, @Nullable ShardControls controls) {
    this.controls = controls;
    this.random = random;
    remainingLegacyEntryCount = random.nextBoolean() ? 0 : random.nextInt(150);
  }

  long getExpiryMillis() {
    return expiryMillis;
  }

  void endLegacyEntries() {
    remainingLegacyEntryCount = 0;
  }

  /** A new leader can still write an earlier format after the upgrade. */
  int drawFormat() {
    return isUpgraded && random.nextInt(10) > 0
        ? EntryFormat.V6
        : 1 + random.nextInt(EntryFormat.V5);
  }

  LogEntryEncoder startEntry(int format, long timeMillis, List<Command<?>> commands) {
    boolean holdsExpiry = isUpgraded || random.nextInt(4) == 0;
    // The first entry of a term counts none of the time since the previous one.
    long elapsedMillis =
        format < EntryFormat.V6 || random.nextInt(20) == 0 ? 0 : timeMillis - previousEntryMillis;
    previousEntryMillis = timeMillis;
    if (!holdsExpiry) {
      expiryMillis = timeMillis;
    }
    advanceCursor(timeMillis, Math.min(elapsedMillis, 2_000));
    return TestPayment.startEntry(format, timeMillis, holdsExpiry, commands)
        .setLeaderElapsed(elapsedMillis);
  }

  /** Returns the commands of an entry of format 6 without elapsed time, or none. */
  List<Command<?>> drawCommands(long timeMillis) {
    Command<?> command;
    if (!isUpgraded) {
      if (remainingLegacyEntryCount-- > 0) {
        return List.of();
      }
      isUpgraded = true;
      cursorMillis = expiryMillis == 0 ? timeMillis : expiryMillis;
      command = drawMargin(policyVersion + 1);
    } else {
      switch (random.nextInt(100)) {
        case 0 -> {
          isStopped = true;
          command = new ControlExpiry(ControlExpiry.Action.STOP);
        }
        case 1, 2, 3, 4, 5, 6 -> {
          isStopped = false;
          command = new ControlExpiry(ControlExpiry.Action.RESUME);
        }
        case 7, 8 -> {
          cursorMillis = isStopped ? cursorMillis : timeMillis;
          command = new ControlExpiry(ControlExpiry.Action.ADVANCE);
        }
        case 9, 10 -> command = drawMargin(policyVersion + random.nextInt(-1, 2));
        default -> {
          return List.of();
        }
      }
    }
    advanceCursor(timeMillis, 0);
    return List.of(command);
  }

  private SetExpiryMargin drawMargin(long version) {
    SetExpiryMargin command =
        new SetExpiryMargin(version, random.nextInt(MAX_MARGIN_MILLIS), controls);
    if (version > policyVersion) {
      policyVersion = version;
      marginMillis = command.marginMillis();
    }
    return command;
  }

  private void advanceCursor(long timeMillis, long elapsedMillis) {
    if (isUpgraded && !isStopped) {
      long stepMillis = (runningMillis + elapsedMillis) * 11 / 10 - runningMillis * 11 / 10;
      runningMillis += elapsedMillis;
      cursorMillis = Math.min(timeMillis, cursorMillis + stepMillis);
      expiryMillis = Math.max(expiryMillis, cursorMillis - marginMillis);
    }
  }
}
