package org.offpay.bench.plan;

import java.util.Arrays;

/**
 * What the phone of each timed request asks for beside verdicts. Each array is indexed by request,
 * and holds {@link #NONE} for a phone without that item.
 *
 * @param wallets the wallet that signs the phone's section
 * @param balanceReads an index into the plan's reads
 * @param statementReads the same; the sum of a statement's entries is checked as a read
 * @param allowances the allowance of the phone's top-up
 */
public record PhoneTable(
    int[] wallets, int[] balanceReads, int[] statementReads, int[] allowances) {
  public static final int NONE = -1;

  static PhoneTable createEmpty(int requestCount) {
    int[] none = new int[requestCount];
    Arrays.fill(none, NONE);
    return new PhoneTable(none, none.clone(), none.clone(), none.clone());
  }
}
