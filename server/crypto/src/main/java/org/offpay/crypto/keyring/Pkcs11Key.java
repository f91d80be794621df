package org.offpay.crypto.keyring;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.Provider;
import java.security.Security;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.spec.GCMParameterSpec;

/** An AES key in a PKCS #11 token, such as a hardware security module, which never reveals it. */
public record Pkcs11Key(String library, long slot, String label) {
  static final String TRANSFORMATION = "AES/GCM/NoPadding";

  private static final int KEY_BITS = 256;

  public Pkcs11Key {
    if (!Path.of(library).isAbsolute() || library.matches("(?s).*[\"\\\\$\\p{Cntrl}].*")) {
      throw new IllegalArgumentException(
          "the PKCS #11 library must be an absolute path without quotes, backslashes or $, got "
              + library);
    }
  }

  /** For encryption, first generates the key if the token has none with the label. */
  Cipher createCipher(int mode, GCMParameterSpec parameters, String pin)
      throws GeneralSecurityException {
    Provider provider =
        Security.getProvider("SunPKCS11")
            .configure(
                """
        --name = offpay
        library = "%s"
        slot = %d
        attributes(generate, CKO_SECRET_KEY, CKK_AES) = {
          CKA_SENSITIVE = true
          CKA_EXTRACTABLE = false
        }
        """
                    .formatted(library, slot));
    KeyStore store = KeyStore.getInstance("PKCS11", provider);
    try {
      store.load(null, pin.toCharArray());
    } catch (IOException e) {
      throw new KeyStoreException("cannot log in to slot " + slot, e);
    }
    if (mode == Cipher.ENCRYPT_MODE && !store.containsAlias(label)) {
      KeyGenerator generator = KeyGenerator.getInstance("AES", provider);
      generator.init(KEY_BITS);
      store.setEntry(label, new KeyStore.SecretKeyEntry(generator.generateKey()), null);
    }
    Key key = store.getKey(label, null);
    if (key == null) {
      throw new KeyStoreException("slot " + slot + " has no key with the label " + label);
    }
    Cipher cipher = Cipher.getInstance(TRANSFORMATION, provider);
    cipher.init(mode, key, parameters);
    return cipher;
  }
}
