package org.offpay.api.approval;

import java.util.List;
import org.offpay.api.bank.BatchItem;

/** One item for each decision, in the same order. */
public record ApprovalResults(List<BatchItem<ApprovalOutcome>> items) {}
