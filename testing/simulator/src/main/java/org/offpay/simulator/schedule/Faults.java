package org.offpay.simulator.schedule;

/**
 * What goes wrong on the phones. Each value is a fraction from 0 to 1.
 *
 * @param misbehavingRelays of visitors; a third each drop, damage and flood
 * @param clonedWallets of visitors, who pay from two copies of one allowance
 * @param killedSteps of the steps of a payment, during which the app is killed
 * @param deadBatteries of phones, which are off once for 2 to 12 hours
 * @param wrongClocks of phones, whose clocks are off by a minute to a year
 */
public record Faults(
    double misbehavingRelays,
    double clonedWallets,
    double killedSteps,
    double deadBatteries,
    double wrongClocks) {
  public Faults {
    Activity.requireAtMost("the fraction of misbehaving relays", misbehavingRelays, 1);
    Activity.requireAtMost("the fraction of cloned wallets", clonedWallets, 1);
    Activity.requireAtMost("the fraction of killed steps", killedSteps, 1);
    Activity.requireAtMost("the fraction of dead batteries", deadBatteries, 1);
    Activity.requireAtMost("the fraction of wrong clocks", wrongClocks, 1);
  }
}
