package org.offpay.ledger;

/** An allowance whose unspent escrow has returned. It lives on disk only, and never changes. */
record ReleasedAllowance(AllowanceTermsRow issued, byte[] usage, long releasePosition) {
  AllowanceRow toRow() {
    return AllowanceRow.createReleased(issued.terms(), usage);
  }
}
