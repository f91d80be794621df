package org.offpay.client;

import java.util.Optional;
import org.offpay.api.wallet.GatewayList;

/** Keeps the gateways' sites across restarts, so that a phone knows them before a site fails. */
public interface GatewayListStore {
  /** For a client that learns the list again in each process. */
  GatewayListStore NONE =
      new GatewayListStore() {
        @Override
        public Optional<GatewayList> findList() {
          return Optional.empty();
        }

        @Override
        public void storeList(GatewayList list) {}
      };

  Optional<GatewayList> findList();

  void storeList(GatewayList list);
}
