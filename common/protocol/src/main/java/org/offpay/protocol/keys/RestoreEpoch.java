package org.offpay.protocol.keys;

import java.util.List;
import java.util.stream.Collectors;
import org.offpay.protocol.Verdict;

/**
 * The root key's statement that the bank's ledger was restored from a backup.
 *
 * <p>It is encoded as the certificate of a signing key id that no key has, so every store, relay
 * and bundle that carries key statements carries it, in earlier releases too. The certified key is
 * the root key itself, so the certificate authorizes nobody.
 *
 * @param firstSigningKeyId the old cluster had only lower ids; it increases with each restore
 * @param restoredToMillis the ledger has every decision from before this time
 */
public record RestoreEpoch(int firstSigningKeyId, long restoredToMillis) {
  private static final int RESERVED_KEY_ID = 0;

  /** Returns the epochs in {@code keys}, in no particular order. */
  public static List<RestoreEpoch> listEpochs(BankKeys keys) {
    return keys.getCertificates().stream()
        .filter(key -> key.purpose() == KeyPurpose.SIGNING && key.keyId() == RESERVED_KEY_ID)
        .map(key -> new RestoreEpoch((int) key.notAfterMillis(), key.notBeforeMillis()))
        .collect(Collectors.toList());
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
        RESERVED_KEY_ID,
        root.key().getPublicKey(),
        restoredToMillis,
        firstSigningKeyId);
  }
}
