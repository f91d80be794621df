package org.offpay.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.jar.JarFile;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.protocol.crypto.CryptoProvider;

/** Maven makes every transitive dependency visible; these rules state which may be used. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.offpay");

  /** By top-level package, the other packages that it may use. */
  private static final Map<String, String> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          entry("protocol", ""),
          entry("testsupport", ""),
          entry("io", ""),
          entry("ledger", "protocol"),
          entry("storage", "protocol ledger io"),
          entry("cluster", "protocol ledger.api io"),
          entry("crypto", "protocol cluster io"),
          entry("transport", "ledger.api cluster"),
          entry("ledgerclient", "protocol ledger.api io cluster transport"),
          entry("consensus", "io cluster transport ledgerclient"),
          entry(
              "node", "protocol crypto ledger io storage cluster transport ledgerclient consensus"),
          entry("api", "protocol"),
          entry("banking", "protocol crypto ledger.api cluster transport ledgerclient api"),
          entry(
              "gateway",
              "protocol crypto ledger.api io cluster transport ledgerclient api banking"),
          entry("client", "protocol api"),
          entry("wallet", "protocol api client"),
          entry("relay", "protocol api client"),
          entry("radio", "protocol wallet relay"),
          entry("bluez", "radio"),
          entry("sdk", "protocol api client wallet relay radio"),
          entry(
              "admin",
              "protocol crypto ledger io storage cluster transport ledgerclient api client"),
          entry("audit", "protocol crypto api client admin"),
          entry(
              "console",
              "protocol ledger.api cluster transport ledgerclient api banking gateway client admin"),
          entry(
              "localcluster",
              "protocol ledger.api io cluster transport ledgerclient consensus api client admin"),
          entry(
              "bench",
              "protocol crypto ledger.api cluster transport ledgerclient api client admin localcluster"),
          entry(
              "simulator",
              "protocol crypto cluster.config api client wallet relay radio admin localcluster"));

  @TestFactory
  Stream<DynamicTest> module_usesOnlyItsAllowedDependencies() {
    return CLASSES.getPackage("org.offpay").getSubpackages().stream()
        .map(JavaPackage::getRelativeName)
        .filter(module -> !module.equals("cli"))
        .map(module -> DynamicTest.dynamicTest(module, () -> checkDependencies(module)));
  }

  @Test
  void serverClasspath_holdsNoOperatorOrTestTool() throws IOException {
    try (JarFile jar = new JarFile(System.getProperty("offpay.home") + "/lib/offpay-daemon.jar")) {
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
          .contains("offpay-gateway", "offpay-node")
          .doesNotContainPattern(
              "offpay-(bench|simulator|local-cluster|admin|audit|console|cli|wallet)-");
    }
  }

  /** Reads the source tree, because other modules' tests are not on this classpath. */
  @Test
  void topLevelClasses_haveUniqueNames() throws IOException {
    Path repository = Path.of("../..");
    Matcher module =
        Pattern.compile("<module>(.+)</module>")
            .matcher(Files.readString(repository.resolve("pom.xml")));
    List<String> fileNames = new ArrayList<>();
    while (module.find()) {
      try (Stream<Path> files = Files.walk(repository.resolve(module.group(1)).resolve("src"))) {
        files
            .map(file -> file.getFileName().toString())
            .filter(name -> name.endsWith(".java") && !name.equals("package-info.java"))
            .forEach(fileNames::add);
      }
    }

    assertThat(fileNames).contains("ArchitectureTest.java").doesNotHaveDuplicates();
  }

  @Test
  void ledger_isDeterministic() {
    noClasses()
        .that()
        .resideInAPackage("org.offpay.ledger..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executor.class, Clock.class, CryptoProvider.class)
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(RandomGenerator.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @Test
  void replication_doesNoPaymentCryptography() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "org.offpay.node.proposal..",
            "org.offpay.node.replica..",
            "org.offpay.storage..",
            "org.offpay.consensus..")
        .should()
        .dependOnClassesThat()
        .areAssignableTo(CryptoProvider.class)
        .check(CLASSES);
  }

  /** The audit must find a signature that the nodes' own batch arithmetic wrongly accepted. */
  @Test
  void audit_verifiesWithTheLibraryAlone() {
    noClasses()
        .that()
        .resideInAPackage("org.offpay.audit..")
        .or()
        .belongToAnyOf(NativeCryptoProvider.class)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(BatchVerifier.class.getPackageName() + "..")
        .check(CLASSES);
  }

  private static void checkDependencies(String module) {
    assertThat(ALLOWED_DEPENDENCIES).containsKey(module);
    String[] allowedPackages =
        Stream.of((module + " " + ALLOWED_DEPENDENCIES.get(module)).split(" "))
            .map(name -> "org.offpay." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("org.offpay." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.offpay..").and(resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }
}
