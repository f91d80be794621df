package org.offpay.api.bank;

import java.util.List;

/** The answers to a {@link TransferRequestBatch}, in its order. */
public record TransferResults(List<BatchItem<Transaction>> items) {}
