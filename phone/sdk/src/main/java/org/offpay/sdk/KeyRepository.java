package org.offpay.sdk;

import java.io.IOException;
import org.offpay.protocol.crypto.SigningKey;

/** A platform's storage of P-256 keys, preferably in secure hardware. */
public interface KeyRepository {
  /** Returns the key named {@code alias}, and first creates it durably if there has been none. */
  SigningKey openKey(String alias) throws IOException;
}
