package org.offpay.protocol.sync;

import java.util.Arrays;
import java.util.Random;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.BlockCipher;
import org.offpay.protocol.crypto.SecretBytes;

/** The two AES keys from which the bank derives the keys of datagram tokens. Thread-safe. */
public final class TokenKeys {
  private final int sealingKeyId;
  private final ThreadLocal<Ciphers> threadCiphers;

  private record Ciphers(BlockCipher requestKeys, BlockCipher responseKeys) {}

  @SuppressWarnings("ThreadLocalUsage") // The ciphers hold this instance's keys.
  public TokenKeys(BankId bankId, int sealingKeyId, SecretBytes sealingSecret) {
    byte[] requestKey = Domain.TOKEN_REQUEST_KEY.deriveKey(bankId, sealingSecret);
    byte[] responseKey = Domain.TOKEN_RESPONSE_KEY.deriveKey(bankId, sealingSecret);
    this.sealingKeyId = sealingKeyId;
    this.threadCiphers =
        ThreadLocal.withInitial(
            () ->
                new Ciphers(
                    BlockCipher.createEncryption(requestKey),
                    BlockCipher.createEncryption(responseKey)));
  }

  public int getSealingKeyId() {
    return sealingKeyId;
  }

  public DatagramToken issueToken(Random random) {
    byte[] id = new byte[DatagramToken.ID_LENGTH];
    random.nextBytes(id);
    return deriveToken(id);
  }

  /** Returns the token that {@code datagram} names. Only its decryption shows that it is one. */
  public DatagramToken recoverToken(byte[] datagram) {
    return deriveToken(
        Arrays.copyOfRange(
            datagram, DatagramToken.ID_OFFSET, DatagramToken.ID_OFFSET + DatagramToken.ID_LENGTH));
  }

  private DatagramToken deriveToken(byte[] id) {
    Ciphers ciphers = threadCiphers.get();
    byte[] requestKey = new byte[AesGcm.KEY_LENGTH];
    byte[] responseKey = new byte[AesGcm.KEY_LENGTH];
    ciphers.requestKeys().transformBlocks(id, 0, requestKey);
    ciphers.responseKeys().transformBlocks(id, 0, responseKey);
    return new DatagramToken(sealingKeyId, id, requestKey, responseKey);
  }
}
