package org.offpay.admin.provision;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.offpay.io.DurableFiles;

/** Reads and writes files of PEM objects. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns the first PKCS#8 key in {@code file}. */
  public static PrivateKey readPrivateKey(Path file) throws IOException {
    return new JcaPEMKeyConverter().getPrivateKey(readObjects(file, PrivateKeyInfo.class).get(0));
  }

  /** Returns the first certificate in {@code file}. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(readObjects(file, X509CertificateHolder.class).get(0));
    } catch (CertificateException e) {
      throw new IOException(file + " holds an invalid certificate", e);
    }
  }

  /** Returns the objects of {@code type} in {@code file}; there is at least one. */
  static <T> List<T> readObjects(Path file, Class<T> type) throws IOException {
    List<T> objects = new ArrayList<>();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
        if (type.isInstance(object)) {
          objects.add(type.cast(object));
        }
      }
    }
    if (objects.isEmpty()) {
      throw new IOException(file + " holds no PEM object of type " + type.getSimpleName());
    }
    return objects;
  }

  static void writeObjects(Path file, List<?> objects) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    DurableFiles.write(file, text.toString().getBytes(US_ASCII));
  }
}
