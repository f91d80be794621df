package org.offpay.ledger.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

class ShardCodecTest {
  private static final WalletId WALLET = WalletId.of(3, 42);
  private static final VerifiedAuthorization AUTHORIZATION =
      new VerifiedAuthorization(1, 2, new byte[32], 3);
  private static final List<ShardRequest<?>> REQUESTS =
      List.of(
          new RegisterWallet("account-1", 3, "चाय", null),
          new Deposit(WALLET, 5, "d1"),
          new IssueAllowance(
              WALLET,
              AUTHORIZATION,
              new IssueAllowance.Parameters(new byte[16], new byte[65], 9, 8, 7, 6, 5, 4, 3),
              true),
          new Refund(WALLET, AUTHORIZATION, new byte[32], WALLET, 2, 1, false),
          new ApplyTransfer(
              1, 2, new TransferBatch(3, 4, new long[] {WALLET.value()}, new long[] {5})),
          new ReadWallet(WALLET),
          new ReadShard());

  @Test
  void decodeRequest_encodedRequest_isEqual() {
    for (ShardRequest<?> request : REQUESTS) {
      assertThat(ShardCodec.decodeRequest(ShardCodec.encodeRequest(request)))
          .usingRecursiveComparison()
          .withStrictTypeChecking()
          .isEqualTo(request);
    }
  }

  @Property(tries = 5_000, seed = "1")
  void decodeRequest_damagedBytes_isRefusedOrValid(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] encoded = ShardCodec.encodeRequest(REQUESTS.get(random.nextInt(REQUESTS.size())));
    encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
    assertRefusedOrValid(
        Arrays.copyOf(
            encoded, random.nextBoolean() ? encoded.length : random.nextInt(encoded.length)));
  }

  @MethodSource("listEncodedRequests")
  @FuzzTest(maxDuration = "2m")
  @EnabledIfEnvironmentVariable(
      named = "JAZZER_FUZZ",
      matches = "1",
      disabledReason = "the agent slows the other tests")
  void decodeRequest_anyBytes_isRefusedOrValid(byte[] input) {
    assertRefusedOrValid(input);
  }

  static Stream<byte[]> listEncodedRequests() {
    return REQUESTS.stream().map(ShardCodec::encodeRequest);
  }

  private static void assertRefusedOrValid(byte[] input) {
    byte[] canonical;
    try {
      canonical = ShardCodec.encodeRequest(ShardCodec.decodeRequest(input));
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal)
          .hasMessageMatching("(?s)(malformed|unknown message tag|the message is empty).*");
      return;
    }
    assertThat(ShardCodec.encodeRequest(ShardCodec.decodeRequest(canonical))).isEqualTo(canonical);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Limits.MAX_AMOUNT + 1, Long.MAX_VALUE, Long.MIN_VALUE})
  void construct_amountOutOfRange_namesTheValue(long amount) {
    assertThatThrownBy(() -> new Deposit(WALLET, amount, "d1"))
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("amount")
        .hasMessageEndingWith("got " + amount);
  }

  @Test
  void decodeReply_refusal_throwsItsCodeAndMessage() {
    byte[] reply = ShardCodec.encodeReply(new Reply.Refusal(RefusalCode.NOT_FOUND, "no such row"));

    assertThatThrownBy(() -> ShardCodec.decodeReply(new ReadShard(), reply))
        .hasMessage("no such row")
        .hasFieldOrPropertyWithValue("code", RefusalCode.NOT_FOUND);
  }

  record OldRow(long balance) {}

  record NewRow(long balance, long addedLater) {}

  @Test
  void decode_componentAddedAtTheEnd_readsOldData() {
    assertThat(Cbor.decode(Cbor.encode(new OldRow(5)), NewRow.class)).isEqualTo(new NewRow(5, 0));
  }

  @Test
  void encodeEvent_largestAllowance_fitsInARecord() {
    long max = Long.MAX_VALUE;
    FeedEvent event =
        new FeedEvent.AllowanceIssued(
            max,
            new AllowanceTerms(
                new WalletId(max),
                new byte[16],
                new byte[65],
                max,
                max,
                max,
                Integer.MAX_VALUE,
                max,
                max,
                max,
                0xFFFF));

    assertThat(FeedCodec.decode(FeedCodec.encode(event)))
        .usingRecursiveComparison()
        .isEqualTo(event);
  }

  @Property(seed = "1")
  void unpack_packedDecision_isEqual(
      @ForAll Outcome outcome,
      @ForAll @IntRange(max = 0xFFFF) int keyId,
      @ForAll @LongRange(max = (1L << 44) - 1) long timeMillis) {
    assertThat(Decision.unpack(Decision.pack(outcome, keyId, timeMillis)))
        .isEqualTo(new Decision(outcome, keyId, timeMillis));
  }
}
