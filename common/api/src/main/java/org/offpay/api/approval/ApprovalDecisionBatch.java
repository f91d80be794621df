package org.offpay.api.approval;

import java.util.List;
import org.offpay.api.Validation;

/** Decisions that are made independently. */
public record ApprovalDecisionBatch(List<ApprovalDecision> decisions) {
  public ApprovalDecisionBatch {
    Validation.checkBatch("decisions", decisions);
  }
}
