package org.offpay.crypto.batch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;

/** Collects signatures and verifies them together. Reusable after {@link #clear}; one thread. */
public final class SignatureBatch {
  private record Entry(byte[] publicKey, byte[] message, byte[] signature, ParityHint hint) {}

  private final CryptoProvider library;
  private final List<Entry> entries = new ArrayList<>();
  private final BitSet validIndexes = new BitSet();
  private int verifiedCount;

  SignatureBatch(CryptoProvider library) {
    this.library = library;
  }

  /**
   * Adds the arguments of {@link CryptoProvider#verifyP256}, which may be malformed, and returns
   * their index. The arrays must not change until {@link #verify} has returned.
   */
  public int add(byte[] publicKey, byte[] message, byte[] signature, ParityHint hint) {
    entries.add(new Entry(publicKey, message, signature, hint));
    return entries.size() - 1;
  }

  public int size() {
    return entries.size();
  }

  /** Decides every signature that has been added. */
  public void verify() {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      validIndexes.set(
          index, library.verifyP256(entry.publicKey(), entry.message(), entry.signature()));
    }
    verifiedCount = entries.size();
  }

  /** Returns the verdict of a signature that was added before the last {@link #verify}. */
  public boolean isValid(int index) {
    return validIndexes.get(Objects.checkIndex(index, verifiedCount));
  }

  public void clear() {
    entries.clear();
    verifiedCount = 0;
  }
}
