package org.offpay.wallet.store;

import java.util.OptionalLong;

/** A counter on the heap, for simulations and tests. */
public final class MemorySigningCounter implements SigningCounter {
  private volatile OptionalLong count = OptionalLong.empty();

  @Override
  public OptionalLong readCount() {
    return count;
  }

  @Override
  public void writeCount(long newCount) {
    count = OptionalLong.of(newCount);
  }
}
