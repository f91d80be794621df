package org.offpay.crypto.keyring;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * One online key.
 *
 * @param replacementId for a revoked key, the key that was active when it was revoked, otherwise 0.
 *     Receipts are reissued under it, so later rotations do not change them again.
 */
public record KeyEntry(KeyKind kind, int id, KeyState state, int replacementId) {
  static KeyEntry readFrom(ByteReader reader) {
    return new KeyEntry(
        reader.readCode("key kind", KeyKind.values(), KeyKind::getCode),
        reader.readUint16(),
        reader.readCode("key state", KeyState.values(), KeyState::getCode),
        reader.readUint16());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeUint8(kind.getCode())
        .writeUint16(id)
        .writeUint8(state.getCode())
        .writeUint16(replacementId)
        .toBytes();
  }

  KeyEntry withState(KeyState newState) {
    return new KeyEntry(kind, id, newState, replacementId);
  }
}
