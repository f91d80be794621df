package org.offpay.wallet;

import java.util.Optional;
import org.offpay.api.wallet.GatewayList;
import org.offpay.client.GatewayListStore;

/** The bank's list of gateways in a wallet's store. */
record WalletGateways(Device device) implements GatewayListStore {
  @Override
  public Optional<GatewayList> findList() {
    return device.store().runTransaction(Schema.GATEWAY_LIST::find);
  }

  @Override
  public void storeList(GatewayList list) {
    device
        .store()
        .runTransaction(
            rows -> {
              Schema.GATEWAY_LIST.put(rows, list);
              return list;
            });
  }
}
