package org.offpay.bench.check;

/** The checks of docs/internals/benchmark.md, with their numbers. */
public enum Check {
  SETTLEMENT(1),
  /** The part of check 1 that an overload run tolerates. It has its own messages and count. */
  RECEIPT_ARRIVAL(1),
  RECEIPT(2),
  REJECTION(3),
  ESCROW(4),
  READ(5),
  SNAPSHOT(6),
  FINAL_LEDGER(7),
  ANSWER_LENGTH(8);

  final int number;

  Check(int number) {
    this.number = number;
  }
}
