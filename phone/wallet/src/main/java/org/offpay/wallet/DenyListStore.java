package org.offpay.wallet;

import java.util.Optional;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.wallet.store.StoreTransaction;

/** The latest deny list that the wallet has seen, within one store transaction. */
record DenyListStore(Device device, StoreTransaction rows) {
  /**
   * The latest date at which the bank's list had the stored one's entries. It lapses when the
   * signing or sealing key that vouched for it is revoked.
   */
  record Confirmation(long issuedAtMillis, long checksum, boolean isSealingKey, int keyId) {
    static Confirmation readFrom(ByteReader reader) {
      return new Confirmation(
          reader.readInt64(), reader.readInt64(), reader.readBoolean(), reader.readUint16());
    }

    byte[] encode() {
      return new ByteWriter()
          .writeInt64(issuedAtMillis)
          .writeInt64(checksum)
          .writeBoolean(isSealingKey)
          .writeUint16(keyId)
          .toBytes();
    }

    boolean isRevoked(BankKeys keys) {
      return keys.isRevoked(isSealingKey ? KeyPurpose.SEALING : KeyPurpose.SIGNING, keyId);
    }
  }

  /** Returns the list, unless its signing key has been revoked. */
  Optional<DenyList> findList() {
    return Schema.DENY_LIST
        .find(rows)
        .filter(
            list -> !Schema.BANK_KEYS.get(rows).isRevoked(KeyPurpose.SIGNING, list.signingKeyId()));
  }

  void addList(DenyList list) {
    BankKeys keys = Schema.BANK_KEYS.get(rows);
    if (list.getIssuedAtMillis() <= getConfirmedMillis()
        || list.precedesRestore(keys)
        || !keys.verifySignature(device.crypto(), list)) {
      return;
    }
    if (list.supersedesList(findList().orElse(null), keys)) {
      Schema.DENY_LIST.put(rows, list);
    }
    confirmList(
        new Confirmation(
            list.getIssuedAtMillis(),
            list.getChecksum(),
            /* isSealingKey= */ false,
            list.signingKeyId()));
  }

  /** Records the date of a gateway's list, which it does not send if the phone has an equal one. */
  void confirmGatewayList(long issuedAtMillis, long checksum) {
    // The date has no signature. It ends with the gateway's key, in case a thief has supplied it.
    Schema.BANK_KEYS
        .get(rows)
        .findCurrentKey(
            KeyPurpose.SIGNING, new BankClock(device.clock(), rows).estimateTimeMillis())
        .ifPresent(
            key ->
                confirmList(
                    new Confirmation(
                        issuedAtMillis, checksum, /* isSealingKey= */ false, key.keyId())));
  }

  /**
   * Records the date in the answer to a datagram, whose token is from the key {@code sealingKeyId}.
   */
  void confirmDatagramList(long issuedAtMillis, long checksum, int sealingKeyId) {
    confirmList(new Confirmation(issuedAtMillis, checksum, /* isSealingKey= */ true, sealingKeyId));
  }

  private void confirmList(Confirmation confirmation) {
    if (confirmation.checksum() == getChecksum()
        && confirmation.issuedAtMillis() > getConfirmedMillis()) {
      Schema.DENY_LIST_CONFIRMATION.put(rows, confirmation);
    }
  }

  private long getConfirmedMillis() {
    long issuedAtMillis =
        findList()
            .filter(list -> !list.precedesRestore(Schema.BANK_KEYS.get(rows)))
            .map(DenyList::getIssuedAtMillis)
            .orElse(Long.MIN_VALUE);
    return Schema.DENY_LIST_CONFIRMATION
        .find(rows)
        .filter(found -> found.checksum() == getChecksum())
        .filter(found -> !found.isRevoked(Schema.BANK_KEYS.get(rows)))
        .map(found -> Math.max(found.issuedAtMillis(), issuedAtMillis))
        .orElse(issuedAtMillis);
  }

  long getChecksum() {
    return findList().map(DenyList::getChecksum).orElse(DenyList.EMPTY_CHECKSUM);
  }

  boolean isDenied(AllowanceId allowanceId) {
    return findList()
        .filter(list -> list.containsAllowance(Schema.BANK_KEYS.get(rows).getBankId(), allowanceId))
        .isPresent();
  }
}
