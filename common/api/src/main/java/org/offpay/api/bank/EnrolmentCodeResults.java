package org.offpay.api.bank;

import java.util.List;

/** The answers to an {@link EnrolmentCodeBatch}, in its order. */
public record EnrolmentCodeResults(List<BatchItem<EnrolmentCode>> items) {}
