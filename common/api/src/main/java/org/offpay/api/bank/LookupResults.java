package org.offpay.api.bank;

import java.util.List;

/** The answers to a {@link LookupBatch}, in its order. */
public record LookupResults(List<BatchItem<LookupResult>> items) {}
