package org.offpay.gateway.packets;

import java.util.List;
import java.util.function.BiConsumer;
import org.offpay.protocol.upload.UploadResult;

/** A client whose {@code handler} gets its results and their retry delay in seconds. */
public record TestSender(boolean isConnected, BiConsumer<List<UploadResult>, Long> handler)
    implements PacketPipeline.Sender {
  @Override
  public void handleResults(List<UploadResult> results, long retryAfterSeconds) {
    handler.accept(results, retryAfterSeconds);
  }
}
