package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

/**
 * The shards that a seller's statement scans. The note of them is in one replica's memory, so the
 * cluster has one node, and no leader can change.
 */
class StatementSourcesTest {
  @RegisterExtension
  static final SharedCluster cluster =
      new SharedCluster(new TestCluster(new LocalClusterOptions(1, 1).withShardCount(3)));

  private static final SyncSections sections = new SyncSections(cluster);

  /** A seller on shard 1, with the version and cursor from before a credit of 100 from shard 2. */
  private record Sale(SampleWallet seller, long version, Cursor cursor) {
    StatementPage readPage() throws IOException {
      return sections.readSales(seller, version, cursor.toString());
    }
  }

  @Test
  void statement_creditHasArrivedFromOneShard_scansThatAndTheHomeShard() throws IOException {
    Sale sale = settleSale();

    StatementPage page = sale.readPage();

    assertThat(page.entries()).extracting(StatementEntry::balanceChange).containsExactly(100L);
    assertThat(page.nextCursor().getPosition(0)).isEqualTo(sale.cursor().getPosition(0));
    Cursor end = sections.readSales(sale.seller(), -1, sale.cursor().toString()).nextCursor();
    assertThat(end.getPosition(0)).isGreaterThan(sale.cursor().getPosition(0));
    assertThat(page.nextCursor().getPosition(1)).isEqualTo(end.getPosition(1));
  }

  @Test
  void statement_noteWasLostInARestart_scansEveryShard() throws IOException {
    Sale sale = settleSale();
    ServerId node = cluster.test.getCluster().waitForLeader(1);
    cluster.test.getCluster().killServer(node);
    cluster.test.getCluster().startServer(node);
    TestCluster.waitUntilAsserted(
        () -> cluster.callWallet(sale.seller(), calls -> calls.getStatement(null, 10)));

    StatementPage page = sale.readPage();

    assertThat(page.entries()).extracting(StatementEntry::balanceChange).containsExactly(100L);
    assertThat(page.nextCursor().getPosition(0)).isGreaterThan(sale.cursor().getPosition(0));
  }

  /** Every request holds the version, so that a late duplicate cannot replace the note. */
  private static Sale settleSale() throws IOException {
    SampleWallet seller = cluster.test.createWallet(1);
    SamplePayer payer = cluster.test.createPayer(2);
    Cursor cursor = cluster.callWallet(seller, calls -> calls.getStatement(null, 10)).nextCursor();
    Sale sale = new Sale(seller, sections.readStatementVersion(seller), cursor);
    assertThat(sale.readPage()).isNull();
    // These move the ends of shards 0 and 1, to which a scan advances the cursor.
    cluster.test.createPayer(0);
    cluster.test.createPayer(1);

    cluster.test.settlePayment(payer.createPayment(0, seller, 100));
    TestCluster.waitUntilAsserted(
        () -> assertThat(sections.readStatementVersion(seller)).isNotEqualTo(sale.version()));
    return sale;
  }
}
