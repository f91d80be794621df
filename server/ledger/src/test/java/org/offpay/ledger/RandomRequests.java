package org.offpay.ledger;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/** Generates valid requests of every type from small sets of values, so that they collide. */
record RandomRequests(Random random, RestoredShard fixture) {
  private static final int MAX_ATTEMPT_COUNT = 100_000;
  private static final long[] EXTREME_NUMBERS = {
    -1, 1023, 4096, Integer.MAX_VALUE, Limits.MAX_AMOUNT, Long.MAX_VALUE, Long.MIN_VALUE
  };

  /** Returns the request as a node decodes it. */
  ShardRequest<?> generateRequest(Class<? extends ShardRequest<?>> type) {
    return ShardCodec.decodeRequest(ShardCodec.encodeRequest(type.cast(generateRecord(type))));
  }

  TestPayment generatePayment() {
    return fixture.createPayment(
        selectValue(List.of(fixture.surviving, fixture.lost)),
        random.nextInt(4),
        1 + 30 * random.nextInt(3));
  }

  private Object generateRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    for (int attempt = 1; ; attempt++) {
      Object[] arguments =
          Arrays.stream(components)
              .map(component -> generateValue(component.getType(), component.getName()))
              .toArray();
      try {
        return type.getDeclaredConstructor(types).newInstance(arguments);
      } catch (ReflectiveOperationException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IllegalStateException("cannot generate a valid " + type.getName(), e);
        }
      }
    }
  }

  private @Nullable Object generateValue(Class<?> type, String name) {
    if (type == boolean.class) {
      return random.nextBoolean();
    }
    if (type == int.class) {
      return (int) generateNumber();
    }
    if (type == long.class) {
      boolean isTime = name.endsWith("AtMillis") || name.equals("wallMillis");
      return isTime && random.nextInt(8) > 0 ? fixture.shard.timeMillis + 100 : generateNumber();
    }
    if (random.nextInt(12) == 0) {
      return null;
    }
    if (type == Boolean.class) {
      return random.nextBoolean();
    }
    if (type == WalletId.class) {
      return random.nextInt(4) > 0
          ? selectValue(List.of(fixture.payer, fixture.payee))
          : new WalletId(generateNumber());
    }
    if (type == String.class) {
      return selectValue(
          List.of("", "a", "customer-0", "x".repeat(Limits.MAX_TEXT_BYTES), "x".repeat(1_000)));
    }
    if (name.equals("encodedCommand")) {
      byte[] encoded =
          ShardCodec.encodeRequest(generateRequest(selectValue(Attributed.PERMITTED_TYPES)));
      return random.nextInt(8) > 0
          ? encoded
          : Arrays.copyOf(encoded, 1 + random.nextInt(encoded.length));
    }
    if (type == byte[].class) {
      return name.equals("signedPayment")
          ? Arrays.copyOf(generatePayment().bytes(), PaymentLayout.SIGNED_LENGTH)
          : TestShard.createBytes(getExpectedLength(name), random.nextInt(2));
    }
    if (type == long[].class) {
      return new long[] {random.nextBoolean() ? fixture.payee.value() : generateNumber()};
    }
    if (type == List.class) {
      return List.of();
    }
    return type.isEnum() ? selectValue(List.of(type.getEnumConstants())) : generateRecord(type);
  }

  private int getExpectedLength(String name) {
    if (name.endsWith("Key")) {
      return Limits.PUBLIC_KEY_LENGTH;
    }
    return switch (name) {
      case "paymentId", "requestDigest" -> Limits.DIGEST_LENGTH;
      case "allowanceId", "refundId", "id" -> Limits.ALLOWANCE_ID_LENGTH;
      default -> selectValue(List.of(0, 6, 8, 16, 32));
    };
  }

  private long generateNumber() {
    return random.nextInt(6) == 0
        ? EXTREME_NUMBERS[random.nextInt(EXTREME_NUMBERS.length)]
        : random.nextInt(1 + random.nextInt(4));
  }

  private <T> T selectValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
