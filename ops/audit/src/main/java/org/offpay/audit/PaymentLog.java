package org.offpay.audit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.offpay.admin.bank.AuditDirectory;
import org.offpay.api.history.Cursor;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;

/**
 * The settled payments, in one file for each audit. Shards are replayed in no common order, so a
 * refund may precede its payment, and a ledger's payments do not fit in memory.
 */
final class PaymentLog implements Closeable {

  private static final int ENTRY_BYTES = 5 * Long.BYTES;
  private static final int BUFFER_BYTES = ENTRY_BYTES << 12;

  /** {@code idHash} is the result of {@link #hashId}. */
  record SettledPayment(long idHash, WalletId payer, WalletId payee, long serial, long amount) {
    static SettledPayment readFrom(DataInput input) throws IOException {
      return new SettledPayment(
          input.readLong(),
          new WalletId(input.readLong()),
          new WalletId(input.readLong()),
          input.readLong(),
          input.readLong());
    }

    void writeTo(DataOutput output) throws IOException {
      for (long field : new long[] {idHash, payer.value(), payee.value(), serial, amount}) {
        output.writeLong(field);
      }
    }
  }

  /** The file of one audit, which ended at {@code endCursor}. */
  private record Part(String name, long sizeBytes, long checksum, Cursor endCursor) {}

  private final Path file;
  private final CRC32C checksum = new CRC32C();
  private final DataOutputStream output;

  /** Oldest first. */
  private final List<Part> earlierParts = new ArrayList<>();

  /** Unknown to payers, who can make 64 bits of two payment ids collide. */
  private final byte[] salt = SecretBytes.generate(new SecureRandom()).exposeBytes().clone();

  private boolean isKept;

  /** Adds a file to {@code directory}. Closing deletes it, unless {@link #writeState} lists it. */
  PaymentLog(Path directory) throws IOException {
    file = new AuditDirectory(directory).createFile();
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                new CheckedOutputStream(Files.newOutputStream(file), checksum), BUFFER_BYTES));
  }

  /** Returns the first 64 bits of a salted hash of the whole id. */
  long hashId(String paymentId) {
    return hashBytes(HexFormat.of().parseHex(paymentId));
  }

  long hashBytes(byte[] id) {
    byte[] salted = ByteBuffer.allocate(salt.length + id.length).put(salt).put(id).array();
    return ByteBuffer.wrap(Sha256.computeDigest(salted)).getLong();
  }

  void appendPayment(String paymentId, Payment payment) {
    try {
      new SettledPayment(
              hashId(paymentId),
              payment.payer(),
              payment.payee().wallet(),
              payment.serial(),
              payment.amount())
          .writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** Returns this audit's payments with {@code idHashes}. */
  List<SettledPayment> findNewPayments(LongSet idHashes) throws IOException {
    output.flush();
    return idHashes.isEmpty() ? List.of() : scanFile(file, checksum.getValue(), idHashes);
  }

  /** Reads the files of earlier audits, newest first, until it has found all {@code idHashes}. */
  List<SettledPayment> findEarlierPayments(LongSet idHashes) throws IOException {
    LongSet remaining = new LongOpenHashSet(idHashes);
    List<SettledPayment> found = new ArrayList<>();
    for (int index = earlierParts.size() - 1; index >= 0 && !remaining.isEmpty(); index--) {
      Part part = earlierParts.get(index);
      for (SettledPayment payment :
          scanFile(file.resolveSibling(part.name()), part.checksum(), remaining)) {
        remaining.remove(payment.idHash());
        found.add(payment);
      }
    }
    return found;
  }

  /** Call it before anything is hashed. */
  void readState(DataInput input) throws IOException {
    input.readFully(salt);
    for (int count = input.readInt(); count > 0; count--) {
      Part part =
          new Part(
              input.readUTF(), input.readLong(), input.readLong(), Cursor.parse(input.readUTF()));
      if (file.resolveSibling(part.name()).toFile().length() != part.sizeBytes()) {
        throw new IOException(file.resolveSibling(part.name()) + " is missing or short");
      }
      earlierParts.add(part);
    }
  }

  /** Lists the files with a payment from {@code oldestCursor} on, and returns their names. */
  Set<String> writeState(DataOutput state, Cursor oldestCursor, Cursor endCursor)
      throws IOException {
    output.flush();

    List<Part> parts = new ArrayList<>(earlierParts);
    parts.add(
        new Part(file.getFileName().toString(), Files.size(file), checksum.getValue(), endCursor));
    parts.removeIf(
        part -> part.sizeBytes() == 0 || Checkpoint.hasReached(oldestCursor, part.endCursor()));
    state.write(salt);
    state.writeInt(parts.size());
    for (Part part : parts) {
      state.writeUTF(part.name());
      state.writeLong(part.sizeBytes());
      state.writeLong(part.checksum());
      state.writeUTF(part.endCursor().toString());
    }
    isKept = true;
    return parts.stream().map(Part::name).collect(Collectors.toSet());
  }

  private static List<SettledPayment> scanFile(Path file, long expectedChecksum, LongSet idHashes)
      throws IOException {
    List<SettledPayment> found = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      int length;
      while ((length = input.readNBytes(buffer.array(), 0, BUFFER_BYTES)) > 0) {
        for (int offset = 0; offset + ENTRY_BYTES <= length; offset += ENTRY_BYTES) {
          if (idHashes.contains(buffer.getLong(offset))) {
            found.add(
                SettledPayment.readFrom(
                    new DataInputStream(
                        new ByteArrayInputStream(buffer.array(), offset, ENTRY_BYTES))));
          }
        }
      }
      if (input.getChecksum().getValue() != expectedChecksum) {
        throw new IOException(file + " is damaged; repeat the audit with --complete");
      }
    }
    return found;
  }

  @Override
  public void close() throws IOException {
    try {
      output.close();
    } finally {
      if (!isKept) {
        Files.deleteIfExists(file);
      }
    }
  }
}
