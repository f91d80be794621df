package org.offpay.systemtests.faults;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

/** A cluster with a payer on {@link #SHARD}, whose replicas the subclass's tests disturb. */
abstract class ShardFaultFixture {
  static final int SHARD = 1;

  @RegisterExtension final TestCluster test;
  private final int payeeShard;

  LocalCluster cluster;
  SamplePayer payer;
  SampleWallet payee;
  List<ServerId> replicas;
  ServerId leader;

  ShardFaultFixture(LocalClusterOptions options, int payeeShard) {
    this.test = new TestCluster(options);
    this.payeeShard = payeeShard;
  }

  @BeforeEach
  final void createCustomers() throws IOException {
    cluster = test.getCluster();
    payer = test.createPayer(SHARD);
    payee = test.createWallet(payeeShard);
    replicas = test.waitForReplicas(SHARD);
    leader = replicas.get(0);
  }
}
