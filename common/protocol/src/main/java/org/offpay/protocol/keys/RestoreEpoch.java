package org.offpay.protocol.keys;

import java.util.List;
import java.util.stream.Collectors;
import org.offpay.protocol.Verdict;

/**
 * The root key's statement that the bank's ledger was restored from a backup.
 *
 * <p>It is encoded as the certificate of a signing key id that no key has, so every store, relay
 * and bundle that carries key statements carries it, in earlier releases too. It certifies the root
 * key itself, for an empty period, so it authorizes nobody.
 *
 * @param firstSigningKeyId the old cluster had only lower ids; it increases with each restore
 * @param restoredToMillis the ledger has every decision from before this time
 */
public record RestoreEpoch(int firstSigningKeyId, long restoredToMillis) {
  /** Added to {@code firstSigningKeyId}, it gives the statement's key id. */
  private static final int KEY_ID_OFFSET = 1 << 15;

  private static final long NEVER_MILLIS = (1L << 53) - 1;

  /** Returns the epochs in {@code keys}, in no particular order. */
  public static List<RestoreEpoch> listEpochs(BankKeys keys) {
    return keys.getCertificates().stream()
        .filter(RestoreEpoch::isEpochStatement)
        .map(key -> new RestoreEpoch(key.keyId() - KEY_ID_OFFSET, key.notAfterMillis()))
        .collect(Collectors.toList());
  }

  public static boolean isEpochStatement(KeyCertificate key) {
    return key.purpose() == KeyPurpose.SIGNING && key.keyId() >= KEY_ID_OFFSET;
  }

  /** Returns whether any restore in {@code keys} may have lost the decision in {@code verdict}. */
  public static boolean isInDoubt(BankKeys keys, Verdict verdict) {
    return listEpochs(keys).stream().anyMatch(epoch -> epoch.mayHaveLost(verdict));
  }

  /**
   * Returns whether the old cluster signed {@code verdict}, and not provably before the backup
   * ended.
   */
  public boolean mayHaveLost(Verdict verdict) {
    return verdict.signingKeyId() < firstSigningKeyId
        && (verdict.decidedAtMillis() == 0 || verdict.decidedAtMillis() >= restoredToMillis);
  }

  public KeyCertificate signStatement(RootSigner root) {
    return root.certifyKey(
        KeyPurpose.SIGNING,
        KEY_ID_OFFSET + firstSigningKeyId,
        root.key().getPublicKey(),
        NEVER_MILLIS,
        restoredToMillis);
  }
}
