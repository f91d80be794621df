package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.Test;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.Radio;
import org.offpay.radio.SaleTerms;
import org.offpay.wallet.SaleResult;

public class BleAdapterTest extends AppTest {
  @Test
  public void startPurchase_smallAndLargeMtus_isPaid() throws IOException {
    OtherPhone seller = createOtherPhone("Rosa", 0);
    OtherPhone buyer = createOtherPhone("Maya", 10_00);
    seller.startSelling(SaleTerms.forPrice(1));

    for (int mtu : List.of(23, 24, 185, 512, 517)) {
      bluetooth.maxMtu = mtu;
      assertThat(
              AppDriver.awaitResult(buyer.startPurchase(Radio.createStallCode(seller.wallet)))
                  .status())
          .isEqualTo(PurchaseResult.Status.PAID);
    }

    assertThat(seller.saleResults).hasSize(5).containsOnly(SaleResult.PAID);
    AppDriver.waitUntil(() -> "every GATT client to be closed", bluetooth.openClients::isEmpty);
  }
}
