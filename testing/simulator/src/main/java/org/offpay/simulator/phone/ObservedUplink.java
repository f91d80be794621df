package org.offpay.simulator.phone;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.offpay.api.wallet.BankInfo;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.relay.upload.Uplink;

/** An uplink that reports the results of each answered upload. */
public record ObservedUplink(Uplink delegate, Consumer<List<UploadResult>> observer)
    implements Uplink {
  @Override
  public List<UploadResult> uploadPackets(List<byte[]> packets) throws IOException {
    List<UploadResult> results = delegate.uploadPackets(packets);
    observer.accept(results);
    return results;
  }

  @Override
  public BankInfo fetchBankInfo() throws IOException {
    return delegate.fetchBankInfo();
  }
}
