package org.offpay.cluster.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Netty accepts a key with another key's certificate, and then fails every handshake. */
public final class KeyPairCheck {
  private KeyPairCheck() {}

  public static void requireMatchingKey(byte[] identityPem) throws GeneralSecurityException {
    PublicKey publicKey = decodeCertificate(identityPem).getPublicKey();
    Signature signer =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> publicKey.getAlgorithm();
            });
    signer.initSign(
        KeyFactory.getInstance(publicKey.getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(decodeBlock(identityPem, "PRIVATE KEY"))));
    signer.update(identityPem);
    byte[] signature = signer.sign();
    signer.initVerify(publicKey);
    signer.update(identityPem);
    if (!signer.verify(signature)) {
      throw new InvalidKeyException("the private key does not match the first certificate");
    }
  }

  static X509Certificate decodeCertificate(byte[] identityPem) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(decodeBlock(identityPem, "CERTIFICATE")));
  }

  private static byte[] decodeBlock(byte[] pem, String label) {
    Matcher block =
        Pattern.compile("-----BEGIN " + label + "-----([^-]+)").matcher(new String(pem, UTF_8));
    if (!block.find()) {
      throw new IllegalArgumentException("there is no \"BEGIN " + label + "\" block");
    }
    return Base64.getMimeDecoder().decode(block.group(1));
  }
}
