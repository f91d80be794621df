package org.offpay.relay.upload;

import java.io.IOException;
import java.util.List;
import org.offpay.api.wallet.BankInfo;
import org.offpay.protocol.upload.UploadResult;

/** The two calls that a relay makes to the bank. Neither needs an account. */
public interface Uplink {
  /** Returns one result for each of {@code packets}, in order. */
  List<UploadResult> uploadPackets(List<byte[]> packets) throws IOException;

  BankInfo fetchBankInfo() throws IOException;
}
