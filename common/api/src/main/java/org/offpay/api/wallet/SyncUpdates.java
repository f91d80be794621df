package org.offpay.api.wallet;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Problem;
import org.offpay.api.history.StatementPage;
import org.offpay.protocol.DenyList;

/**
 * What a sync response over HTTPS adds for each of the phone's holdings that is outdated.
 *
 * @param denyListIssuedAtMillis the date of the list whose checksum the status has, sent or not
 * @param allowances the first page
 * @param problem the cause of the response's refusal
 * @param load the answer to the request's load, if that succeeded
 */
public record SyncUpdates(
    @Nullable BankInfo bank,
    @Nullable DenyList denyList,
    @Nullable Long denyListIssuedAtMillis,
    @Nullable PayeeIdentity identity,
    @Nullable AllowancePage allowances,
    @Nullable StatementPage statement,
    @Nullable Problem problem,
    @Nullable IssuedAllowance load) {
  private static final SyncUpdates NONE =
      new SyncUpdates(null, null, null, null, null, null, null, null);

  /** Returns the updates of a datagram, which has no forward secrecy and gets only public data. */
  public static SyncUpdates ofDenyListDate(@Nullable Long issuedAtMillis) {
    return new SyncUpdates(null, null, issuedAtMillis, null, null, null, null, null);
  }

  public static SyncUpdates decode(byte[] encoded) throws IOException {
    return encoded.length == 0 ? NONE : ApiJson.readResponse(encoded, SyncUpdates.class);
  }

  public byte[] encode() {
    return equals(NONE) ? new byte[0] : ApiJson.write(this);
  }
}
