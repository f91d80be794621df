package org.offpay.crypto.batch;

import org.offpay.protocol.crypto.CryptoProvider;

/** The state that the signature batches of one process share. Thread-safe. */
public final class BatchVerifier implements AutoCloseable {
  private final CryptoProvider library;

  private BatchVerifier(CryptoProvider library) {
    this.library = library;
  }

  /** Returns a verifier that is usable at once. */
  public static BatchVerifier start(CryptoProvider library) {
    return new BatchVerifier(library);
  }

  /** Returns an empty batch, for one thread to reuse. */
  public SignatureBatch createBatch() {
    return new SignatureBatch(library);
  }

  /** Returns the batch size beyond which a signature gets no cheaper. It changes over time. */
  public int getPreferredBatchSize() {
    return 1;
  }

  @Override
  public void close() {}
}
