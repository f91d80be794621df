package org.offpay.ledger;

/** An allowance whose unspent escrow has returned. It lives on disk only, and never changes. */
record ReleasedAllowance(AllowanceTermsRow issued, byte[] usage, long releasePosition) {
  AllowanceRow toRow() {
    AllowanceRow row = new AllowanceRow(issued.terms());
    row.decodeUsage(usage);
    row.released = true;
    return row;
  }
}
