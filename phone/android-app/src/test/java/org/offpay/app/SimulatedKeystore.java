package org.offpay.app;

import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.UserNotAuthenticatedException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import java.security.InvalidKeyException;
import java.security.InvalidParameterException;
import java.security.Key;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyPairGeneratorSpi;
import java.security.KeyStoreSpi;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.ProviderException;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.SignatureSpi;
import java.security.cert.Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.util.Date;
import java.util.Enumeration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Stands in for the Android Keystore, which Robolectric lacks. It has no hardware. */
final class SimulatedKeystore extends Provider {
  private static final long serialVersionUID = 1;

  final Map<String, KeyGenParameterSpec> specifications = new ConcurrentHashMap<>();
  final Map<String, OpaqueKey> keys = new ConcurrentHashMap<>();
  volatile boolean isLocked;

  SimulatedKeystore() {
    super("AndroidKeyStore", "1", "");
    addService("KeyPairGenerator", "EC", Generator::new);
    addService("KeyStore", "AndroidKeyStore", Store::new);
    addService("Signature", "SHA256withECDSA", Signer::new);
  }

  private void addService(String type, String algorithm, Supplier<Object> factory) {
    putService(
        new Provider.Service(this, type, algorithm, "", null, null) {
          @Override
          public Object newInstance(Object parameter) {
            return factory.get();
          }

          @Override
          public boolean supportsParameter(Object key) {
            return key instanceof OpaqueKey;
          }
        });
  }

  record OpaqueKey(PrivateKey inner) implements PrivateKey {
    @Override
    public String getAlgorithm() {
      return "EC";
    }

    @Override
    public String getFormat() {
      return null;
    }

    @Override
    public byte[] getEncoded() {
      return null;
    }
  }

  private final class Generator extends KeyPairGeneratorSpi {
    private KeyGenParameterSpec specification;

    @Override
    public void initialize(int keySize, SecureRandom random) {
      throw new InvalidParameterException("expected a KeyGenParameterSpec");
    }

    @Override
    public void initialize(AlgorithmParameterSpec parameters, SecureRandom random)
        throws InvalidAlgorithmParameterException {
      if (!(parameters instanceof KeyGenParameterSpec keySpecification)) {
        throw new InvalidAlgorithmParameterException("expected a KeyGenParameterSpec");
      }
      specification = keySpecification;
    }

    @Override
    public KeyPair generateKeyPair() {
      try {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", "SunEC");
        generator.initialize(specification.getAlgorithmParameterSpec());
        KeyPair pair = generator.generateKeyPair();
        specifications.put(specification.getKeystoreAlias(), specification);
        keys.put(specification.getKeystoreAlias(), new OpaqueKey(pair.getPrivate()));
        return new KeyPair(pair.getPublic(), new OpaqueKey(pair.getPrivate()));
      } catch (GeneralSecurityException e) {
        throw new ProviderException(e);
      }
    }
  }

  @SuppressWarnings("deprecation")
  private final class Signer extends SignatureSpi {
    private Signature signature;

    @Override
    protected void engineInitSign(PrivateKey key) throws InvalidKeyException {
      if (isLocked) {
        throw new UserNotAuthenticatedException();
      }
      try {
        signature = Signature.getInstance("SHA256withECDSA", "SunEC");
      } catch (GeneralSecurityException e) {
        throw new ProviderException(e);
      }
      signature.initSign(((OpaqueKey) key).inner());
    }

    @Override
    protected void engineUpdate(byte value) throws SignatureException {
      signature.update(value);
    }

    @Override
    protected void engineUpdate(byte[] source, int offset, int length) throws SignatureException {
      signature.update(source, offset, length);
    }

    @Override
    protected byte[] engineSign() throws SignatureException {
      return signature.sign();
    }

    @Override
    protected void engineInitVerify(PublicKey key) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected boolean engineVerify(byte[] bytes) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected void engineSetParameter(String name, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected Object engineGetParameter(String name) {
      throw new UnsupportedOperationException();
    }
  }

  private final class Store extends KeyStoreSpi {
    @Override
    public Key engineGetKey(String alias, char[] password) {
      return keys.get(alias);
    }

    @Override
    public void engineLoad(InputStream input, char[] password) {}

    @Override
    public Certificate[] engineGetCertificateChain(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Certificate engineGetCertificate(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Date engineGetCreationDate(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetKeyEntry(String alias, Key key, char[] password, Certificate[] chain) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetKeyEntry(String alias, byte[] key, Certificate[] chain) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetCertificateEntry(String alias, Certificate certificate) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineDeleteEntry(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Enumeration<String> engineAliases() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineContainsAlias(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int engineSize() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineIsKeyEntry(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineIsCertificateEntry(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String engineGetCertificateAlias(Certificate certificate) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineStore(OutputStream output, char[] password) {
      throw new UnsupportedOperationException();
    }
  }
}
