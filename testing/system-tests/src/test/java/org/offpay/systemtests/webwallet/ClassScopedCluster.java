package org.offpay.systemtests.webwallet;

import java.io.IOException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.TestCluster;

/** One node and one gateway for all tests of a class, so each wallet needs its own name. */
final class ClassScopedCluster implements BeforeAllCallback, AfterAllCallback {
  final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    test.beforeEach(context);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    test.afterEach(context);
  }
}
