package org.offpay.api.bank;

import java.util.List;
import org.offpay.api.Validation;

/** Transfers that succeed or are refused independently. */
public record TransferRequestBatch(List<TransferRequest> transfers) {
  public TransferRequestBatch {
    Validation.checkBatch("transfers", transfers);
  }
}
