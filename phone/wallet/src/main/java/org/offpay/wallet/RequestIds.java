package org.offpay.wallet;

import java.util.Arrays;
import org.offpay.api.Currency;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.peer.RequestTerms;

/**
 * Puts the payee's currency into her request ids, after the device id. Her signature then covers
 * it, and the request stays readable for payers of earlier releases.
 */
final class RequestIds {
  private static final int TAG_LENGTH = 3;

  private RequestIds() {}

  static RequestId generateId(Device device, Currency currency) {
    byte[] id =
        RequestId.generate(DeviceId.of(WalletKey.of(device.key())), device.random()).toBytes();
    System.arraycopy(encodeTag(currency), 0, id, DeviceId.LENGTH, TAG_LENGTH);
    return new RequestId(id);
  }

  /** An id without the payee's device id is of an earlier release, and names no currency. */
  static boolean hasOtherCurrency(RequestTerms request, Currency currency) {
    RequestId id = request.requestId();
    byte[] tag = Arrays.copyOfRange(id.toBytes(), DeviceId.LENGTH, DeviceId.LENGTH + TAG_LENGTH);
    return id.getDeviceId().equals(DeviceId.of(request.payee().key()))
        && !Arrays.equals(tag, encodeTag(currency));
  }

  private static byte[] encodeTag(Currency currency) {
    int tag =
        Integer.parseInt(currency.code(), Character.MAX_RADIX) * 16 + currency.minorUnitDigits();
    return new byte[] {(byte) (tag >> 16), (byte) (tag >> 8), (byte) tag};
  }
}
