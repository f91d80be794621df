package org.offpay.api.bank;

import java.util.List;

/** The answers to a {@link WithdrawalBatch}, in its order. */
public record WithdrawalResults(List<BatchItem<Transaction>> items) {}
