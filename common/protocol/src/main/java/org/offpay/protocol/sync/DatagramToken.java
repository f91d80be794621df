package org.offpay.protocol.sync;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The keys that encrypt the datagrams of one synchronization, and the name from which any gateway
 * derives them. Each method takes an AES-GCM cipher of the calling thread.
 */
public final class DatagramToken {
  /** No datagram is longer, so that no path fragments it. */
  public static final int MAX_DATAGRAM_LENGTH = 1200;

  static final int ID_LENGTH = 16;
  static final int ID_OFFSET = 1 + Short.BYTES;
  public static final int LENGTH = Short.BYTES + ID_LENGTH + 2 * AesGcm.KEY_LENGTH;

  private static final int NONCE_OFFSET = ID_OFFSET + ID_LENGTH;
  private static final int HEADER_LENGTH = NONCE_OFFSET + AesGcm.NONCE_LENGTH;

  /** An answer starts with this much of its request's nonce, which selects the request. */
  private static final int ECHO_LENGTH = 4;

  private static final int ANSWER_HEADER_LENGTH = ECHO_LENGTH + AesGcm.NONCE_LENGTH;

  /** What a datagram adds to its request. */
  public static final int REQUEST_OVERHEAD = HEADER_LENGTH + AesGcm.TAG_LENGTH;

  /** What an answer adds to its response. */
  public static final int RESPONSE_OVERHEAD = ANSWER_HEADER_LENGTH + AesGcm.TAG_LENGTH;

  private final int keyId;
  private final byte[] id;
  private final byte[] requestKey;
  private final byte[] responseKey;

  DatagramToken(int keyId, byte[] id, byte[] requestKey, byte[] responseKey) {
    this.keyId = keyId;
    this.id = id;
    this.requestKey = requestKey;
    this.responseKey = responseKey;
  }

  public static DatagramToken readFrom(ByteReader reader) {
    return new DatagramToken(
        reader.readUint16(),
        reader.readBytes(ID_LENGTH),
        reader.readBytes(AesGcm.KEY_LENGTH),
        reader.readBytes(AesGcm.KEY_LENGTH));
  }

  /** Returns the key id in {@code datagram}, or -1 if its length or version is not valid. */
  public static int findKeyId(byte[] datagram) {
    return datagram.length < REQUEST_OVERHEAD
            || datagram.length > MAX_DATAGRAM_LENGTH
            || datagram[0] != Protocol.VERSION
        ? -1
        : ((datagram[1] & 0xff) << Byte.SIZE) | (datagram[2] & 0xff);
  }

  /**
   * Returns the value by which a socket that phones share finds {@code datagram} from its answer.
   */
  public static int getRequestEcho(byte[] datagram) {
    return getAnswerEcho(copyEcho(datagram));
  }

  public static int getAnswerEcho(byte[] answer) {
    return ByteBuffer.wrap(answer).getInt();
  }

  /** Returns the id of the sealing key from which the keys derive. */
  public int getKeyId() {
    return keyId;
  }

  /** Returns the token with its secret keys. */
  public byte[] encode() {
    return new ByteWriter(LENGTH)
        .writeBytes(encodeName())
        .writeBytes(requestKey)
        .writeBytes(responseKey)
        .toBytes();
  }

  public byte[] encryptRequest(Cipher cipher, Random random, byte[] request) {
    byte[] header =
        Protocol.startMessage(HEADER_LENGTH)
            .writeBytes(encodeName())
            .writeBytes(generateNonce(random))
            .toBytes();
    AesGcm.initializeCipher(cipher, Cipher.ENCRYPT_MODE, requestKey, header, NONCE_OFFSET);
    cipher.updateAAD(header);
    return concatenate(header, AesGcm.encryptMessage(cipher, request));
  }

  /** Returns null unless {@code datagram}, which has a {@link #findKeyId key id}, is authentic. */
  public byte @Nullable [] decryptRequest(Cipher cipher, byte[] datagram) {
    AesGcm.initializeCipher(cipher, Cipher.DECRYPT_MODE, requestKey, datagram, NONCE_OFFSET);
    cipher.updateAAD(datagram, 0, HEADER_LENGTH);
    return AesGcm.decryptMessage(cipher, datagram, HEADER_LENGTH, datagram.length - HEADER_LENGTH);
  }

  /** The nonce is new for each answer, because a repeated datagram may get another response. */
  public byte[] encryptResponse(Cipher cipher, Random random, byte[] datagram, byte[] response) {
    byte[] header = concatenate(copyEcho(datagram), generateNonce(random));
    AesGcm.initializeCipher(cipher, Cipher.ENCRYPT_MODE, responseKey, header, ECHO_LENGTH);
    cipher.updateAAD(datagram, 0, HEADER_LENGTH);
    return concatenate(header, AesGcm.encryptMessage(cipher, response));
  }

  /** Returns null unless {@code answer} is an authentic answer to {@code datagram}. */
  public byte @Nullable [] decryptResponse(Cipher cipher, byte[] datagram, byte[] answer) {
    if (answer.length < RESPONSE_OVERHEAD
        || !Arrays.equals(copyEcho(datagram), Arrays.copyOf(answer, ECHO_LENGTH))) {
      return null;
    }
    AesGcm.initializeCipher(cipher, Cipher.DECRYPT_MODE, responseKey, answer, ECHO_LENGTH);
    cipher.updateAAD(datagram, 0, HEADER_LENGTH);
    return AesGcm.decryptMessage(
        cipher, answer, ANSWER_HEADER_LENGTH, answer.length - ANSWER_HEADER_LENGTH);
  }

  byte[] encodeName() {
    return new ByteWriter(Short.BYTES + ID_LENGTH).writeUint16(keyId).writeBytes(id).toBytes();
  }

  private static byte[] copyEcho(byte[] datagram) {
    return Arrays.copyOfRange(datagram, NONCE_OFFSET, NONCE_OFFSET + ECHO_LENGTH);
  }

  private static byte[] generateNonce(Random random) {
    byte[] nonce = new byte[AesGcm.NONCE_LENGTH];
    random.nextBytes(nonce);
    return nonce;
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    return org.bouncycastle.util.Arrays.concatenate(first, second);
  }
}
