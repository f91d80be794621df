package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.radio.RadioFixture.PRICE;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.RadioFixture.Buyer;
import org.offpay.radio.RadioFixture.Discovery;
import org.offpay.radio.RadioFixture.Handset;

class RadioSaleFaultTest {
  private final RadioFixture fixture = new RadioFixture(3);
  private final SimulatedAir air = fixture.air;
  private final Handset seller = fixture.createHandset("Seller");
  private final Handset buyer = fixture.createHandset("Buyer");

  /** Delivers {@code byteCount} bytes, counted over both directions, then cuts one connection. */
  private static final class CutFilter implements SimulatedAir.FrameFilter {
    private int remainingCount;
    private boolean hasCut;

    CutFilter(int byteCount) {
      remainingCount = byteCount;
    }

    @Override
    public List<byte[]> filterFrame(
        SimulatedAir.Connection connection, boolean isFromCentral, byte[] frame) {
      if (hasCut || remainingCount > frame.length) {
        remainingCount -= frame.length;
        return List.of(frame);
      }
      hasCut = true;
      connection.cut();
      return List.of(Arrays.copyOf(frame, remainingCount));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SCREEN_CODE", "COMPARISON"})
  void purchase_cutAtEveryByte_paysOnce(Discovery discovery) {
    int saleCount = 0;
    for (boolean hasCut = true; hasCut; saleCount++) {
      CutFilter filter = new CutFilter(saleCount);
      air.filter = filter;

      Buyer purchase = buyer.startPurchase(seller, seller.startSelling(discovery));

      assertThat(purchase.awaitStatus()).as("cut at %d", saleCount).isEqualTo(Status.PAID);
      assertThat(seller.countPaidSales()).isEqualTo(saleCount + 1);
      assertThat(buyer.getSentAmount()).isEqualTo(PRICE * (saleCount + 1));
      hasCut = filter.hasCut;
      air.advanceTime(15_000);
    }
    assertThat(saleCount).isGreaterThan(1_300);
    assertThat(seller.getReceivedAmount()).isEqualTo(PRICE * saleCount);
  }

  @Property(tries = 150, seed = "4")
  void purchase_bothAppsKilledAtACut_repeatsWithoutPayingTwice(
      @ForAll Discovery discovery, @ForAll @IntRange(max = 1_470) int bytesBeforeTheEnd) {
    RadioFixture own = new RadioFixture(bytesBeforeTheEnd);
    Handset ownSeller = own.createHandset("Seller");
    Handset ownBuyer = own.createHandset("Buyer");
    CutFilter filter = new CutFilter(1_470 - bytesBeforeTheEnd);
    own.air.filter = filter;
    PeerMessage code = ownSeller.startSelling(discovery);
    Buyer first = ownBuyer.startPurchase(ownSeller, code);
    own.air.runUntil(() -> filter.hasCut || first.result != null, 5_000);
    ownBuyer.restartRadio();
    ownSeller.restartRadio();
    boolean wasSigned = ownBuyer.getSentAmount() > 0;
    if (first.awaitStatus() == Status.PAID) {
      assertThat(ownSeller.getReceivedAmount())
          .isEqualTo(ownBuyer.getSentAmount())
          .isEqualTo(PRICE);
      return;
    }
    assertThat(first.awaitStatus()).isEqualTo(wasSigned ? Status.UNCONFIRMED : Status.CANCELLED);

    if (code instanceof PaymentRequest request) {
      ownSeller.radio.startSelling(SaleTerms.forRequest(request), ownSeller);
    } else {
      ownSeller.startSelling(discovery);
    }
    Buyer second = ownBuyer.startPurchase(ownSeller, code);

    assertThat(second.awaitStatus())
        .isEqualTo(wasSigned ? Status.EARLIER_PAYMENT_CONFIRMED : Status.PAID);
    assertThat(ownSeller.countPaidSales()).isOne();
    assertThat(ownSeller.getReceivedAmount()).isEqualTo(ownBuyer.getSentAmount()).isEqualTo(PRICE);
  }

  @ParameterizedTest
  @EnumSource
  void purchase_fuzzedFrames_neverPaysTwiceAndCompletesOnceTheyStop(Discovery discovery) {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      air.mtu = 23 + random.nextInt(495);
      air.filter =
          (connection, isFromCentral, frame) ->
              random.nextInt(300) < frame.length / 4 ? damageFrame(random, frame) : List.of(frame);
      PeerMessage code = seller.startSelling(discovery);

      Status status = buyer.startPurchase(seller, code).awaitStatus();

      assertThat(buyer.getSentAmount()).isBetween(PRICE * seed, PRICE * (seed + 1));
      air.filter = (connection, isFromCentral, frame) -> List.of(frame);
      air.advanceTime(60_000);
      if (status != Status.PAID) {
        assertThat(buyer.startPurchase(seller, code).awaitStatus())
            .isEqualTo(
                status == Status.UNCONFIRMED ? Status.EARLIER_PAYMENT_CONFIRMED : Status.PAID);
      }
      assertThat(seller.countPaidSales()).isEqualTo(seed + 1);
      assertThat(seller.getReceivedAmount())
          .isEqualTo(buyer.getSentAmount())
          .isEqualTo(PRICE * (seed + 1));
    }
  }

  static List<byte[]> damageFrame(Random random, byte[] frame) {
    byte[] damaged = frame.clone();
    switch (random.nextInt(6)) {
      case 0 -> {
        return List.of();
      }
      case 1 -> {
        return List.of(frame, frame);
      }
      case 2 -> damaged = Arrays.copyOf(frame, random.nextInt(2 * frame.length));
      case 3 -> random.nextBytes(damaged);
      case 4 -> damaged[random.nextInt(Math.min(12, frame.length))] = (byte) random.nextInt(9);
      default -> damaged[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(8));
    }
    return List.of(damaged);
  }
}
