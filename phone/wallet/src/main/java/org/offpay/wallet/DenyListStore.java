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
