package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Native libraries come from the installation, so the temporary directory may be noexec. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class NativeLibraryTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @Test
  void serversAndCommands_loadNativeLibrariesFromTheInstallation(@TempDir Path home)
      throws IOException {
    assertLoaded(ServerId.ofNode(0), "rocksdbjni", "netty_transport", "netty_tcnative");
    assertLoaded(
        ServerId.ofGateway(0), "amazonCorretto", "conscrypt", "netty_transport", "netty_tcnative");

    String registration = test.runCommand("bank", "register", "payer", "--name=Payer");
    String code = registration.replaceAll("(?s).*Enrolment code +(\\S+).*", "$1");
    Map<String, String> environment =
        Map.of(
            "OFFPAY_JAVA_OPTS", "-Djava.io.tmpdir=" + home.resolve("absent"),
            "OFFPAY_CLUSTER", test.getCluster().getDirectory().getPath().toString(),
            "OFFPAY_WALLET", home.resolve("wallet").toString());
    CommandResult.runOffpay(environment, "wallet", "enrol", code).requireSuccess();
  }

  private void assertLoaded(ServerId server, String... libraryNames) throws IOException {
    long pid =
        test.getCluster().getServers().getProcess(server).findRunningProcess().orElseThrow().pid();
    List<String> mappings = Files.readAllLines(Path.of("/proc/" + pid + "/maps"));
    for (String name : libraryNames) {
      assertThat(mappings)
          .filteredOn(mapping -> mapping.contains("/lib" + name))
          .as("%s in %s", name, server)
          .isNotEmpty()
          .allMatch(mapping -> mapping.contains("/lib/native/") && mapping.endsWith(".so"));
    }
  }
}
