package org.offpay.ledger;

import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.query.SnapshotTotals;

/**
 * A wallet's money and serial counters. Its escrow is in its allowances.
 *
 * @param nextSerial the first serial of its next allowance
 * @param retiredSerial every serial below this one is retired
 * @param transferTotal the money that has come from other wallets, plus the refunds and claims paid
 *     to them, modulo 2^63 and since log entry format 4. It tells a phone that its statement has
 *     news.
 */
record Account(
    long balance,
    long depositTotal,
    long withdrawalTotal,
    long nextSerial,
    long retiredSerial,
    long transferTotal) {
  static final Account EMPTY = new Account(0, 0, 0, 0, 0, 0);

  Account {
    if (balance < 0 || retiredSerial > nextSerial) {
      throw new IllegalStateException(
          "broken account invariant: balance "
              + balance
              + ", retiredSerial "
              + retiredSerial
              + ", nextSerial "
              + nextSerial);
    }
  }

  Account credit(long amount) {
    return new Account(
        Math.addExact(balance, amount),
        depositTotal,
        withdrawalTotal,
        nextSerial,
        retiredSerial,
        transferTotal);
  }

  Account debit(long amount) {
    if (amount > balance) {
      throw new RefusalException(
          RefusalCode.INSUFFICIENT_FUNDS,
          "the amount " + amount + " exceeds the balance " + balance);
    }
    return credit(-amount);
  }

  Account deposit(long amount) {
    return new Account(
            balance,
            SnapshotTotals.addTurnover(depositTotal, amount),
            withdrawalTotal,
            nextSerial,
            retiredSerial,
            transferTotal)
        .credit(amount);
  }

  Account withdraw(long amount) {
    return new Account(
        debit(amount).balance,
        depositTotal,
        SnapshotTotals.addTurnover(withdrawalTotal, amount),
        nextSerial,
        retiredSerial,
        transferTotal);
  }

  Account assignSerials(long serialCount) {
    return new Account(
        balance,
        depositTotal,
        withdrawalTotal,
        nextSerial + serialCount,
        retiredSerial,
        transferTotal);
  }

  Account retireSerials(long serialCount) {
    return new Account(
        balance,
        depositTotal,
        withdrawalTotal,
        nextSerial,
        retiredSerial + serialCount,
        transferTotal);
  }

  Account countTransfer(long amount) {
    return new Account(
        balance,
        depositTotal,
        withdrawalTotal,
        nextSerial,
        retiredSerial,
        (transferTotal + amount) & Long.MAX_VALUE);
  }
}
