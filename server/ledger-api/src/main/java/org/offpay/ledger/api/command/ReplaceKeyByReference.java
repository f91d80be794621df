package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.WalletProfile;

/** A {@link ReplaceKey} that a stored refusal binds only if it has the same {@code reference}. */
public record ReplaceKeyByReference(ReplaceKey replacement, String reference)
    implements Command<WalletProfile> {
  public ReplaceKeyByReference {
    Limits.requirePresent("replacement", replacement);
    Limits.requireText("external_reference", reference);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
