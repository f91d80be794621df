package org.offpay.audit;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;

/**
 * The settled payments of an audit, in a temporary file. Shards are replayed in no common order, so
 * a refund may precede its payment, and a ledger's payments do not fit in memory.
 */
final class PaymentLog implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  /** Unknown to payers, who can make 64 bits of two payment ids collide. */
  private static final byte[] ID_SALT = SecretBytes.generate(new SecureRandom()).exposeBytes();

  private final FileChannel file;
  private final DataOutputStream output;
  private long entryCount;

  /** {@code idHash} is the result of {@link #hashId}. */
  record SettledPayment(long idHash, WalletId payer, WalletId payee, long serial, long amount) {}

  PaymentLog() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("offpay-audit", ".payments"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    output =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES));
  }

  /** Returns the first 64 bits of a salted hash of the whole id. */
  static long hashId(String paymentId) {
    return hashBytes(HexFormat.of().parseHex(paymentId));
  }

  static long hashBytes(byte[] id) {
    byte[] salted = ByteBuffer.allocate(ID_SALT.length + id.length).put(ID_SALT).put(id).array();
    return ByteBuffer.wrap(Sha256.computeDigest(salted)).getLong();
  }

  void appendPayment(String paymentId, Payment payment) {
    try {
      output.writeLong(hashId(paymentId));
      output.writeLong(payment.payer().value());
      output.writeLong(payment.payee().wallet().value());
      output.writeLong(payment.serial());
      output.writeLong(payment.amount());
      entryCount++;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write the audit's file in " + System.getProperty("java.io.tmpdir"), e);
    }
  }

  /** Reads all entries. Call it after the last {@link #appendPayment}. */
  void readEntries(Consumer<SettledPayment> consumer) throws IOException {
    output.flush();
    DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    for (long index = 0; index < entryCount; index++) {
      consumer.accept(
          new SettledPayment(
              input.readLong(),
              new WalletId(input.readLong()),
              new WalletId(input.readLong()),
              input.readLong(),
              input.readLong()));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
