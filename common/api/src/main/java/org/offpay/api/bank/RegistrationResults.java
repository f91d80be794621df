package org.offpay.api.bank;

import java.util.List;

/** The answers to a {@link RegistrationBatch}, in its order. */
public record RegistrationResults(List<BatchItem<RegisteredWallet>> items) {}
