package org.offpay.ledgerclient.admin;

import org.jspecify.annotations.Nullable;

/**
 * What a replica needs from an operator.
 *
 * @param consent null if the replica does not wait, or if no consent can end its wait
 * @param foundingId for {@link RecoveryConsent#FOUND}, a random id of the replica's directory, so
 *     that a repeated consent cannot apply to a replaced disk; otherwise empty
 */
public record RecoveryWait(@Nullable RecoveryConsent consent, String foundingId) {
  public static final RecoveryWait NONE = new RecoveryWait(null, "");
}
