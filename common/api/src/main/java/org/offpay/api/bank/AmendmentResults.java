package org.offpay.api.bank;

import java.util.List;

/** One item for each amendment, in the same order. */
public record AmendmentResults(List<BatchItem<Transaction>> items) {}
