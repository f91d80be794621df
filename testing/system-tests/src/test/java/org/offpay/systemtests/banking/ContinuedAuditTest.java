package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.io.FileIo;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;

class ContinuedAuditTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @Test
  void audit_afterAPassedOne_replaysOnlyNewEventsUnlessTheCheckpointIsUnusable(
      @TempDir Path checkpoint) throws IOException {
    SampleWallet payee = cluster.test.createWallet(0);
    SamplePayer payer = cluster.test.createPayer(1);
    cluster.settlePayment(payer, 0, payee, 50);
    JsonNode first = runAudit("--full", checkpoint);
    cluster.settlePayment(payer, 1, payee, 20);

    JsonNode second = runAudit("--full", checkpoint);

    assertThat(first.hasNonNull("continued_from")).isFalse();
    assertThat(second.get("event_count").asInt()).isOne();
    assertThat(second.get("rechecked_event_count")).isEqualTo(first.get("event_count"));
    assertThat(second.get("balance_origin").asText()).isEqualTo("empty_ledger");
    assertThat(runAudit("--complete", checkpoint).get("signature_count").asInt()).isEqualTo(2);
    assertThat(runAudit("--full", checkpoint).get("event_count").asInt()).isZero();
    for (String suffix : List.of(".payments", ".state")) {
      for (Path file : FileIo.listDirectory(checkpoint)) {
        if (file.toString().endsWith(suffix)) {
          Files.writeString(file, "damaged content");
        }
      }
      assertThat(runAudit("--full", checkpoint).get("signature_count").asInt()).isEqualTo(2);
    }
  }

  private static JsonNode runAudit(String option, Path checkpoint) throws IOException {
    return cluster.runOffpayJson("audit", option, "--checkpoint", checkpoint).get("full");
  }
}
