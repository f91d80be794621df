package org.offpay.wallet;

import java.util.Optional;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.wallet.store.StoreTransaction;

/** The latest deny list that the wallet has seen, within one store transaction. */
record DenyListStore(Device device, StoreTransaction rows) {
  /** Returns the list, unless its signing key has been revoked. */
  Optional<DenyList> findList() {
    return Schema.DENY_LIST
        .find(rows)
        .filter(
            list -> !Schema.BANK_KEYS.get(rows).isRevoked(KeyPurpose.SIGNING, list.signingKeyId()));
  }

  /**
   * A list keeps its date while its content is current, so the date alone cannot rank two lists.
   */
  void addPeerList(DenyList list) {
    if (list.getIssuedAtMillis() >= Schema.DENY_LIST_CONFIRMED_MILLIS.find(rows).orElse(0L)) {
      addList(list);
    }
  }

  void addList(DenyList list) {
    if (list.supersedesList(findList().orElse(null))
        && Schema.BANK_KEYS.get(rows).verifySignature(device.crypto(), list)) {
      Schema.DENY_LIST.put(rows, list);
    }
  }

  boolean isDenied(AllowanceId allowanceId) {
    return findList()
        .filter(list -> list.containsAllowance(Schema.BANK_KEYS.get(rows).getBankId(), allowanceId))
        .isPresent();
  }
}
