package org.offpay.api.bank;

import java.util.List;

/** The answers to a {@link DepositBatch}, in its order. */
public record DepositResults(List<BatchItem<Transaction>> items) {}
