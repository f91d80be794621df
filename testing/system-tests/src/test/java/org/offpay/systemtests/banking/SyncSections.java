package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.client.PublicCalls;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncExtensions.Tag;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncSection.BalanceRead;
import org.offpay.protocol.sync.WalletVersions;

/** Sends the signed sections of sample wallets over HTTPS. */
record SyncSections(SharedCluster cluster) {
  static SyncSection.Claims createClaims(WalletId wallet, SigningKey key) {
    return new SyncSection.Claims(
        wallet, WalletKey.of(key), System.currentTimeMillis() + 300_000, true, BalanceRead.STRONG);
  }

  long readStatementVersion(SampleWallet wallet) throws IOException {
    SyncSection section =
        createClaims(wallet.id(), wallet.key())
            .sign(cluster.gateways.bankId(), wallet.key(), null, null);
    return sendOverHttps(new SyncRequest(List.of(), 0, null, section))
        .status()
        .versions()
        .statement();
  }

  StatementPage readSales(SampleWallet seller, long version, String cursor) throws IOException {
    return readUpdates(seller, version, cursor, Tag.CREDITS_IN_TRANSIT, new byte[0]).statement();
  }

  SyncUpdates readUpdates(
      SampleWallet wallet, long statementVersion, String cursor, Tag tag, byte[] extension)
      throws IOException {
    SyncHoldings holdings =
        new SyncHoldings(
            cluster.publicApi.execute(PublicCalls.getKeys()).version(),
            new WalletVersions(0, 0, 0, statementVersion),
            10,
            cursor);
    SyncSection section =
        createClaims(wallet.id(), wallet.key())
            .sign(cluster.gateways.bankId(), wallet.key(), null, holdings);
    SyncResponse response =
        sendOverHttps(
            new SyncRequest(
                List.of(), 0, holdings, section, SyncExtensions.EMPTY.with(tag, extension)));
    assertThat(response.refusal()).isNull();
    return SyncUpdates.decode(response.updates());
  }

  private SyncResponse sendOverHttps(SyncRequest request) throws IOException {
    return cluster.publicApi.execute(PublicCalls.synchronize(request));
  }
}
