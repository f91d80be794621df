package org.offpay.node.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Signature;
import org.offpay.protocol.Verdict;

class DecisionTableTest {
  private static final long MAX_BYTES = 32 << 20;

  private final Random random = new Random(1);

  @Test
  void findAnswer_randomStoresWithinCapacity_agreesWithAMap() {
    Map<PaymentKey, SignedDecisions> expected = new HashMap<>();
    List<PaymentKey> keys = Stream.generate(this::createKey).limit(40_000).toList();
    try (DecisionTable table = new DecisionTable(MAX_BYTES)) {
      for (int step = 0; step < 100_000; step++) {
        PaymentKey key = keys.get(random.nextInt(keys.size()));
        if (random.nextBoolean()) {
          table.storeDecision(key, getDecision(key));
          expected.putIfAbsent(key, createAnswer(key, /* isSigned= */ false));
        } else {
          expected.put(key, createAnswer(key, /* isSigned= */ true));
          table.storeAnswer(key, expected.get(key), 0);
        }
      }

      for (PaymentKey key : keys) {
        SignedDecisions found = SignedDecisions.allocate(1);
        assertThat(table.findAnswer(key, found, 0)).isEqualTo(expected.containsKey(key));
        assertThat(found.bytes())
            .isEqualTo(expected.getOrDefault(key, SignedDecisions.allocate(1)).bytes());
      }
      assertThat(table.countEntries()).isEqualTo(expected.size());
    }
  }

  @Test
  void storeAnswer_farBeyondCapacity_keepsTheLatestWithinTheMemoryLimit() {
    List<PaymentKey> keys = new ArrayList<>();
    SignedDecisions found = SignedDecisions.allocate(1);
    try (DecisionTable table = new DecisionTable(MAX_BYTES)) {
      for (int count = 0; count < 600_000; count++) {
        keys.add(createKey());
        table.storeAnswer(keys.get(count), createAnswer(keys.get(count), /* isSigned= */ true), 0);
      }

      assertThat(table.getSizeBytes()).isBetween(MAX_BYTES / 4, MAX_BYTES);
      assertThat(keys.subList(0, 1_000)).noneMatch(key -> table.findAnswer(key, found, 0));
      assertThat(keys.subList(550_000, 600_000))
          .allMatch(
              key -> table.findAnswer(key, found, 0) && found.getDecision(0) == getDecision(key));
    }
  }

  @Test
  void findAnswer_keyThatDiffersInOneHalf_misses() {
    SignedDecisions found = SignedDecisions.allocate(1);
    try (DecisionTable table = new DecisionTable(MAX_BYTES)) {
      table.storeDecision(new PaymentKey(2, 3), 1);

      assertThat(table.findAnswer(new PaymentKey(2, 3), found, 0)).isTrue();
      assertThat(table.findAnswer(new PaymentKey(4, 3), found, 0)).isFalse();
      assertThat(table.findAnswer(new PaymentKey(2, 3 + (1L << 40)), found, 0)).isFalse();
    }
  }

  @Test
  void close_laterCalls_missWithoutTouchingFreedMemory() {
    PaymentKey key = createKey();
    DecisionTable table = new DecisionTable(MAX_BYTES);
    table.close();

    table.storeDecision(key, 1);

    assertThat(table.findAnswer(key, SignedDecisions.allocate(1), 0)).isFalse();
  }

  @Test
  void computeKey_anyChangedByteOfBodyOrSignature_differs() {
    PaymentKey.Hasher hasher = new PaymentKey.Hasher();
    PaymentKey original = hasher.computeKey(new byte[PaymentLayout.SIGNED_LENGTH], 0);
    for (int offset = 0; offset < PaymentLayout.SIGNED_LENGTH; offset++) {
      byte[] payment = new byte[PaymentLayout.SIGNED_LENGTH];
      payment[offset] = 1;

      assertThat(hasher.computeKey(payment, 0)).isNotEqualTo(original);
    }
  }

  private PaymentKey createKey() {
    return new PaymentKey(random.nextLong(), random.nextLong());
  }

  private static long getDecision(PaymentKey key) {
    return Decision.pack(Outcome.SETTLED, 1, key.low() >>> 24);
  }

  private SignedDecisions createAnswer(PaymentKey key, boolean isSigned) {
    SignedDecisions answer = SignedDecisions.allocate(1);
    answer.setDecision(0, getDecision(key));
    if (isSigned) {
      byte[] signature = new byte[Signature.LENGTH];
      random.nextBytes(signature);
      answer.setSignature(
          0,
          new Verdict(
              new PaymentId(new byte[PaymentId.LENGTH]),
              Outcome.SETTLED,
              0,
              1 + random.nextInt(9),
              new Signature(signature)));
    }
    return answer;
  }
}
