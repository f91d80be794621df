package org.offpay.ledger;

import org.offpay.ledger.api.AllowanceTerms;

/** The stored terms of an allowance, with the feed position of its issue. */
record AllowanceTermsRow(AllowanceTerms terms, long issuePosition) {}
