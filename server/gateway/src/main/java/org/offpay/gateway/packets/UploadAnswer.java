package org.offpay.gateway.packets;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;

/**
 * One result for each packet of an upload, in order.
 *
 * @param retryAfterSeconds 0 unless a packet was refused. A {@code RETRY} without it means that the
 *     packet is admitted, or a copy that its shard had no time to look up.
 * @param refusalScope null if {@code retryAfterSeconds} is 0
 */
public record UploadAnswer(
    List<UploadResult> results, long retryAfterSeconds, @Nullable RefusalScope refusalScope) {
  public static final UploadAnswer EMPTY = new UploadAnswer(List.of(), 0, null);

  /** Returns whether the upload was refused and no packet has another result. */
  public boolean isRefused() {
    return retryAfterSeconds > 0 && results.stream().allMatch(UploadResult.Undecided.RETRY::equals);
  }
}
