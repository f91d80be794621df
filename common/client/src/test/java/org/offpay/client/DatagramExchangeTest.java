package org.offpay.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.client.DatagramExchange.Answer;
import org.offpay.client.DatagramExchange.Transmission;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

class DatagramExchangeTest {
  private static final int GATEWAY_COUNT = 3;
  private static final BankId BANK_ID = BankId.fromRootKey(new byte[32]);

  private final Random random = new Random(1);
  private final Cipher cipher = AesGcm.createCipher();
  private final TokenKeys keys = new TokenKeys(BANK_ID, 1, SecretBytes.generate(random));
  private final DatagramToken token = keys.issueToken(random);

  private GatewaySelector selector = createSelector();
  private long avoidedMask;
  private RefusalScope refusalScope;

  private record Arrival(long nanos, int gatewayIndex, byte[] bytes) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void exchange_oneGatewaySilentDuringAnElection_endsSoonAfterTheElection(int silentIndex) {
    long electionEndNanos = MILLISECONDS.toNanos(1_500);
    DatagramExchange exchange = createExchange(1);
    PriorityQueue<Arrival> network = new PriorityQueue<>(Comparator.comparingLong(Arrival::nanos));
    long nowNanos = 0;
    Answer last = null;
    while (true) {
      for (Transmission sent : pollAll(exchange, nowNanos)) {
        long holdEndNanos = nowNanos + MILLISECONDS.toNanos(700);
        long decidedAtNanos = Math.max(electionEndNanos, nowNanos + MILLISECONDS.toNanos(100));
        if (sent.gatewayIndex() != silentIndex) {
          network.add(
              new Arrival(
                  Math.min(holdEndNanos, decidedAtNanos),
                  sent.gatewayIndex(),
                  answerDatagram(sent, holdEndNanos < decidedAtNanos ? Undecided.RETRY : null, 0)));
        }
      }
      long waitNanos = exchange.getWaitNanos(nowNanos);
      if (waitNanos == 0) {
        break;
      }
      nowNanos += waitNanos;
      if (!network.isEmpty() && network.peek().nanos() <= nowNanos) {
        Arrival arrival = network.remove();
        nowNanos = arrival.nanos();
        last = exchange.acceptDatagram(arrival.bytes(), arrival.gatewayIndex(), nowNanos);
      }
    }

    assertThat(last.response().results()).singleElement().isInstanceOf(UploadResult.Decided.class);
    assertThat(nowNanos / 1_000_000).isLessThan(1_800);
  }

  @Test
  void pollTransmission_firstGatewaySilent_probesOnceAndMovesTheWholeWindow() {
    DatagramExchange exchange = createExchange(60);
    pollAll(exchange, 0);
    assertThat(exchange.getWaitNanos(0)).isEqualTo(MILLISECONDS.toNanos(300));

    List<Transmission> probes = pollAll(exchange, MILLISECONDS.toNanos(300));
    assertThat(probes).extracting(Transmission::gatewayIndex).containsExactly(1);
    exchange.acceptDatagram(answerDatagram(probes.get(0), null, 0), 1, MILLISECONDS.toNanos(400));

    assertThat(pollAll(exchange, MILLISECONDS.toNanos(400)))
        .extracting(Transmission::gatewayIndex)
        .hasSize(10)
        .containsOnly(1);
  }

  @Test
  void pollTransmission_slowLink_addsOnlyTheProbe() {
    DatagramExchange exchange = createExchange(30);
    List<Transmission> sent = pollAll(exchange, 0);
    assertThat(pollAll(exchange, MILLISECONDS.toNanos(300))).hasSize(1);

    for (Transmission next : sent) {
      assertThat(pollAll(exchange, MILLISECONDS.toNanos(800))).isEmpty();
      exchange.acceptDatagram(answerDatagram(next, null, 0), 0, MILLISECONDS.toNanos(800));
    }

    assertThat(exchange.getWaitNanos(MILLISECONDS.toNanos(800))).isZero();
    assertThat(exchange.getGatewayIndex()).isZero();
  }

  @Test
  void pollTransmission_probeIsAnsweredAsInProgress_repeatsToTheProbedGateway() {
    DatagramExchange exchange = createExchange(1);
    pollAll(exchange, 0);
    Transmission probe = pollAll(exchange, MILLISECONDS.toNanos(300)).get(0);

    exchange.acceptDatagram(
        answerDatagram(probe, Undecided.RETRY, 0), 1, MILLISECONDS.toNanos(900));

    assertThat(pollAll(exchange, MILLISECONDS.toNanos(900)))
        .extracting(Transmission::gatewayIndex)
        .containsExactly(1);
  }

  @Test
  void exchange_lostRepeatedReorderedAndTruncatedAnswers_givesEachPacketItsVerdictOnce() {
    int completeCount = 0;
    for (int run = 0; run < 300; run++) {
      int packetCount = 1 + random.nextInt(DatagramExchange.MAX_PACKET_COUNT);
      selector = createSelector();
      DatagramExchange exchange = createExchange(packetCount);
      PriorityQueue<Arrival> network =
          new PriorityQueue<>(Comparator.comparingLong(Arrival::nanos));
      Set<Integer> sentIndexes = new HashSet<>();
      List<Integer> answeredIndexes = new ArrayList<>();
      for (long nowNanos = 0; ; ) {
        for (Transmission sent : pollAll(exchange, nowNanos)) {
          sentIndexes.add((int) decryptRequest(sent).packets().get(0)[0]);
          for (int copy = random.nextInt(10) == 0 ? 0 : 1 + random.nextInt(2); copy > 0; copy--) {
            byte[] answer = answerDatagram(sent, null, 0);
            assertThat(answer.length).isLessThanOrEqualTo(sent.datagram().length);
            network.add(
                new Arrival(
                    nowNanos + MILLISECONDS.toNanos(300 + random.nextInt(400)),
                    sent.gatewayIndex(),
                    random.nextInt(20) == 0
                        ? Arrays.copyOf(answer, random.nextInt(answer.length))
                        : answer));
          }
        }
        assertThat(sentIndexes.stream().filter(index -> !answeredIndexes.contains(index)))
            .hasSizeLessThanOrEqualTo(DatagramExchange.MAX_UNANSWERED_COUNT);
        long waitNanos = exchange.getWaitNanos(nowNanos);
        if (waitNanos == 0) {
          break;
        }
        nowNanos += waitNanos;
        if (!network.isEmpty() && network.peek().nanos() <= nowNanos) {
          Arrival arrival = network.remove();
          nowNanos = arrival.nanos();
          Answer answer =
              exchange.acceptDatagram(arrival.bytes(), arrival.gatewayIndex(), nowNanos);
          for (int offset = 0;
              answer != null && offset < answer.response().results().size();
              offset++) {
            byte[] verdict =
                ((UploadResult.Decided) answer.response().results().get(offset)).encodedVerdict();
            assertThat(verdict[0]).isEqualTo((byte) answer.packetIndexes()[offset]);
            answeredIndexes.add((int) verdict[0]);
          }
        }
      }
      assertThat(answeredIndexes).doesNotHaveDuplicates();
      completeCount += answeredIndexes.size() == packetCount ? 1 : 0;
    }
    // Four losses in a row leave a datagram to HTTPS.
    assertThat(completeCount).isGreaterThan(290);
  }

  @Test
  void pollTransmission_silence_repeatsToTheNextGatewayWithDoubledTimeoutsThenEnds() {
    DatagramExchange exchange = createExchange(1);
    List<Long> timesMillis = new ArrayList<>();
    List<Transmission> sent = new ArrayList<>();
    long nowNanos = 0;
    for (long waitNanos = -1; waitNanos != 0; nowNanos += waitNanos) {
      for (Transmission next : pollAll(exchange, nowNanos)) {
        sent.add(next);
        timesMillis.add(nowNanos / 1_000_000);
      }
      waitNanos = exchange.getWaitNanos(nowNanos);
    }

    assertThat(timesMillis).containsExactly(0L, 300L, 1_000L, 3_000L, 7_000L);
    assertThat(sent).extracting(Transmission::gatewayIndex).containsExactly(0, 1, 2, 0, 1);
    assertThat(sent)
        .allSatisfy(next -> assertThat(next.datagram()).isEqualTo(sent.get(0).datagram()));
  }

  @Test
  void pollTransmission_lossAfterASilentGateway_repeatsSoonToTheOneThatAnswered() {
    DatagramExchange exchange = createExchange(6);
    pollAll(exchange, 0);
    Transmission repeated = pollAll(exchange, MILLISECONDS.toNanos(1_000)).get(0);

    exchange.acceptDatagram(answerDatagram(repeated, null, 0), 1, MILLISECONDS.toNanos(1_050));

    assertThat(pollAll(exchange, MILLISECONDS.toNanos(1_600)))
        .extracting(Transmission::gatewayIndex)
        .containsExactly(1);
  }

  @Test
  void pollTransmission_gatewayFallsSilentAfterOneAnswer_movesItsDatagramsAfterOneTimeout() {
    DatagramExchange exchange = createExchange(DatagramExchange.MAX_PACKET_COUNT);
    int answeredCount = 0;
    long nowNanos = 0;
    for (long waitNanos = -1; waitNanos != 0; nowNanos += waitNanos) {
      for (Transmission sent; (sent = exchange.pollTransmission(nowNanos)) != null; ) {
        if (sent.gatewayIndex() != 0 || answeredCount == 0) {
          answeredCount +=
              exchange
                  .acceptDatagram(answerDatagram(sent, null, 0), sent.gatewayIndex(), ++nowNanos)
                  .packetIndexes()
                  .length;
        }
      }
      waitNanos = exchange.getWaitNanos(nowNanos);
    }

    assertThat(answeredCount).isEqualTo(DatagramExchange.MAX_PACKET_COUNT);
    assertThat(nowNanos / 1_000_000).isEqualTo(250);
  }

  @Test
  void pollTransmission_packetsInProgressAndAnotherGatewayAnswered_repeatsToTheirOwnGateway() {
    DatagramExchange exchange = createExchange(6);
    List<Transmission> sent = pollAll(exchange, 0);
    long nowNanos = MILLISECONDS.toNanos(300);
    Transmission probe = pollAll(exchange, nowNanos).get(0);
    exchange.acceptDatagram(answerDatagram(sent.get(1), Undecided.RETRY, 0), 0, nowNanos + 1);
    exchange.acceptDatagram(answerDatagram(probe, null, 0), 1, nowNanos + 1);

    assertThat(pollAll(exchange, nowNanos + 2))
        .extracting(Transmission::gatewayIndex)
        .containsExactly(0);
  }

  @Test
  void pollTransmission_firstGatewaySilent_probesInAnotherSite() {
    selector = TestGateways.createSelector("aab", random);
    DatagramExchange exchange = createExchange(1);
    pollAll(exchange, 0);

    Transmission query = pollAll(exchange, MILLISECONDS.toNanos(100)).get(0);
    exchange.acceptDatagram(answerDatagram(query, null, 0), 2, MILLISECONDS.toNanos(120));

    assertThat(query.gatewayIndex()).isEqualTo(2);
    assertThat(pollAll(exchange, MILLISECONDS.toNanos(299))).isEmpty();
    assertThat(pollAll(exchange, MILLISECONDS.toNanos(300)))
        .extracting(Transmission::gatewayIndex)
        .containsExactly(2);
  }

  @Test
  void acceptDatagram_queryReportsTheSilentGatewayDown_movesTheWholeWindowAfterOneRoundTrip() {
    selector = TestGateways.createSelector("abc", random);
    avoidedMask = 0b001;
    DatagramExchange exchange = createExchange(60);
    pollAll(exchange, 0);
    long nowNanos = exchange.getWaitNanos(0);
    Transmission query = pollAll(exchange, nowNanos).get(0);
    byte[] advice = answerDatagram(query, null, 0);

    assertThat(exchange.acceptDatagram(advice, query.gatewayIndex(), nowNanos)).isNull();

    assertThat(nowNanos).isEqualTo(MILLISECONDS.toNanos(100));
    assertThat(decryptRequest(query).packets()).isEmpty();
    assertThat(advice.length).isLessThanOrEqualTo(query.datagram().length);
    assertThat(pollAll(exchange, nowNanos))
        .extracting(Transmission::gatewayIndex)
        .hasSize(10)
        .containsOnly(query.gatewayIndex());
  }

  @Test
  void acceptDatagram_gatewaySaysThatItIsBusy_movesTheWindowAtOnceAndStaysAway() {
    selector = TestGateways.createSelector("abc", random);
    avoidedMask = 0b011;
    DatagramExchange exchange = createExchange(30);
    List<Transmission> sent = pollAll(exchange, 0);

    exchange.acceptDatagram(answerDatagram(sent.get(0), null, 0), 0, 1);

    assertThat(pollAll(exchange, 2))
        .extracting(Transmission::gatewayIndex)
        .hasSize(9)
        .containsOnly(2);
    exchange.acceptDatagram(answerDatagram(sent.get(1), null, 0), 0, 3);
    assertThat(pollAll(exchange, 4)).isEmpty();
    assertThat(selector.selectFirst(4)).isEqualTo(2);
  }

  @Test
  void pollTransmission_wholeWindowLost_repeatsHalfOfIt() {
    DatagramExchange exchange = createExchange(60);

    assertThat(pollAll(exchange, 0)).hasSize(10);
    assertThat(pollAll(exchange, DatagramExchange.FIRST_TIMEOUT_NANOS)).hasSize(5);
  }

  @Test
  void acceptDatagram_gatewaysRefuseForThemselves_triesEachOnceAndThenWaitsForTheFirst() {
    refusalScope = RefusalScope.GATEWAY;
    DatagramExchange exchange = createExchange(1);
    List<Integer> waitsSeconds = new ArrayList<>();
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      List<Transmission> sent = pollAll(exchange, 0);
      assertThat(sent).extracting(Transmission::gatewayIndex).containsExactly(index);
      byte[] refusal = answerDatagram(sent.get(0), Undecided.RETRY, 3 + index);
      waitsSeconds.add(exchange.acceptDatagram(refusal, index, 0).retryAfterSeconds());
    }

    assertThat(waitsSeconds).containsExactly(0, 0, 3);
    assertThat(pollAll(exchange, 0)).isEmpty();
  }

  @Test
  void acceptDatagram_shardRefuses_sendsNothingMore() {
    refusalScope = RefusalScope.SHARD;
    DatagramExchange exchange = createExchange(60);
    byte[] refusal = answerDatagram(pollAll(exchange, 0).get(0), Undecided.RETRY, 3);

    assertThat(exchange.acceptDatagram(refusal, 0, 1).retryAfterSeconds()).isEqualTo(3);
    assertThat(pollAll(exchange, 10 * DatagramExchange.FIRST_TIMEOUT_NANOS)).isEmpty();
  }

  @Test
  void acceptDatagram_retryAfter_sendsNothingMore() {
    DatagramExchange exchange = createExchange(60);
    Transmission first = pollAll(exchange, 0).get(0);

    exchange.acceptDatagram(answerDatagram(first, Undecided.RETRY, 3), 0, 1);

    assertThat(pollAll(exchange, 2)).isEmpty();
    assertThat(pollAll(exchange, 10 * DatagramExchange.FIRST_TIMEOUT_NANOS)).isEmpty();
  }

  @Test
  void acceptDatagram_packetsInProgress_asksTheSameGatewayAgainAndKeepsTokensOnce() {
    DatagramExchange exchange = createExchange(1);
    Transmission first = pollAll(exchange, 0).get(0);

    assertThat(exchange.acceptDatagram(answerDatagram(first, Undecided.RETRY, 0), 0, 1).newTokens())
        .hasSize(1);

    assertThat(pollAll(exchange, 2)).extracting(Transmission::gatewayIndex).containsExactly(0);
    assertThat(exchange.acceptDatagram(answerDatagram(first, null, 0), 0, 3).newTokens()).isEmpty();
    assertThat(exchange.getWaitNanos(3)).isZero();
  }

  @Test
  void acceptDatagram_sectionUnavailable_repeatsToTheNextGateway() {
    DatagramExchange exchange = createExchange(0);
    byte[] datagram = pollAll(exchange, 0).get(0).datagram();
    SyncRefusal refusal = new SyncRefusal(SyncRefusal.Reason.UNAVAILABLE, 0);
    byte[] response =
        new SyncResponse(0, 0, List.of(), List.of(), refusal, null, null, new byte[0]).encode();

    exchange.acceptDatagram(token.encryptResponse(cipher, random, datagram, response), 0, 1);

    assertThat(pollAll(exchange, DatagramExchange.FIRST_TIMEOUT_NANOS))
        .extracting(Transmission::gatewayIndex)
        .containsExactly(1);
  }

  @Test
  void acceptDatagram_tokenOfAnotherKey_isNotKept() {
    DatagramExchange exchange = createExchange(1);
    byte[] datagram = pollAll(exchange, 0).get(0).datagram();
    DatagramToken foreign =
        new TokenKeys(BANK_ID, 2, SecretBytes.generate(random)).issueToken(random);
    byte[] response =
        new SyncResponse(
                0, 0, List.of(Undecided.PENDING), List.of(foreign), null, null, null, new byte[0])
            .encode();

    Answer answer =
        exchange.acceptDatagram(token.encryptResponse(cipher, random, datagram, response), 0, 1);

    assertThat(answer.newTokens()).isEmpty();
  }

  @Test
  void markUnreachable_everyGatewayInTurn_endsWithoutATimeout() {
    DatagramExchange exchange = createExchange(1);
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      assertThat(pollAll(exchange, 0))
          .extracting(Transmission::gatewayIndex)
          .containsExactly(index);
      exchange.markUnreachable(index, 0);
    }

    assertThat(pollAll(exchange, 0)).isEmpty();
    assertThat(exchange.getWaitNanos(0)).isZero();
  }

  @Test
  void exchange_oneLateAnswerThenLosses_repeatsSoonAndEndsAfter30Seconds() {
    DatagramExchange exchange = createExchange(2 * DatagramExchange.PACKETS_PER_DATAGRAM);
    Transmission first = pollAll(exchange, 0).get(0);
    long nowNanos = MILLISECONDS.toNanos(20_000);
    exchange.acceptDatagram(answerDatagram(first, null, 0), first.gatewayIndex(), nowNanos);

    List<Long> repetitionsMillis = new ArrayList<>();
    for (long waitNanos = -1; waitNanos != 0; nowNanos += waitNanos) {
      if (!pollAll(exchange, nowNanos).isEmpty()) {
        repetitionsMillis.add(nowNanos / 1_000_000);
      }
      waitNanos = exchange.getWaitNanos(nowNanos);
    }

    assertThat(repetitionsMillis).containsExactly(20_000L, 26_000L);
    assertThat(nowNanos).isEqualTo(MILLISECONDS.toNanos(30_000));
  }

  private GatewaySelector createSelector() {
    return new GatewaySelector(
        new GatewayDirectory(TestGateways.listUrls(GATEWAY_COUNT)), 0, random);
  }

  /** The first byte of each packet is its index. */
  private DatagramExchange createExchange(int packetCount) {
    List<byte[]> packets = new ArrayList<>();
    for (int index = 0; index < packetCount; index++) {
      byte[] packet = Arrays.copyOf(new byte[] {(byte) index}, PacketHeader.PACKET_LENGTH);
      packets.add(packet);
    }
    return new DatagramExchange(
        cipher,
        random,
        token,
        new SyncRequest(packets, 1, null, null, SyncExtensions.EMPTY),
        0,
        selector,
        0);
  }

  /** A null {@code result} stands for verdicts that start with their packets' first bytes. */
  private byte[] answerDatagram(Transmission sent, UploadResult result, int retryAfterSeconds) {
    SyncRequest request = decryptRequest(sent);
    List<UploadResult> results =
        request.packets().stream()
            .map(
                packet ->
                    result != null
                        ? result
                        : new UploadResult.Decided(Arrays.copyOf(packet, Verdict.LENGTH)))
            .toList();
    List<DatagramToken> tokens = Collections.nCopies(request.tokenCount(), keys.issueToken(random));
    SyncResponse response =
        new SyncResponse(0, retryAfterSeconds, results, tokens, null, null, null, new byte[0])
            .withVersionOf(request)
            .withAvoidedGateways(avoidedMask);
    if (refusalScope != null) {
      response =
          response.withExtension(SyncExtensions.Tag.REFUSAL_SCOPE, refusalScope.encodeExtension());
    }
    return token.encryptResponse(cipher, random, sent.datagram(), response.encode());
  }

  private SyncRequest decryptRequest(Transmission sent) {
    assertThat(sent.datagram().length).isLessThanOrEqualTo(DatagramToken.MAX_DATAGRAM_LENGTH);
    return SyncRequest.decode(token.decryptRequest(cipher, sent.datagram()));
  }

  private static List<Transmission> pollAll(DatagramExchange exchange, long nowNanos) {
    List<Transmission> due = new ArrayList<>();
    for (Transmission next; (next = exchange.pollTransmission(nowNanos)) != null; ) {
      due.add(next);
    }
    return due;
  }
}
