package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.admin.ShardHistory;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.admin.backup.PacketCopyFile;
import org.offpay.admin.backup.restore.BackupContent;
import org.offpay.admin.backup.restore.BackupRestorer;
import org.offpay.admin.backup.restore.BackupRestorer.ReplicaInstaller;
import org.offpay.admin.backup.restore.BackupVerifier;
import org.offpay.admin.backup.restore.RestoreOptions;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyEntry;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.OfflineRing;
import org.offpay.io.FileIo;
import org.offpay.io.UserState;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.node.NodeServer;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;

class BackupFaultTest {
  private static final int SHARD_COUNT = 2;
  private static final ClusterLayout LAYOUT =
      new ClusterLayout(List.of("127.0.0.1"), List.of("127.0.0.1"), 3, 3);

  @RegisterExtension
  final TestCluster test =
      new TestCluster(
          new LocalClusterOptions(1, 1),
          (directory, layout) ->
              ClusterProvisioner.createCluster(directory, layout.withShardCount(SHARD_COUNT)));

  @TempDir private Path root;

  @Test
  void verify_damagedManifest_failsWithAndWithoutItsChecksumFile() throws IOException {
    test.createWallet(1);
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    Path file = getBackup().path().resolve("backup.json");
    String manifest = Files.readString(file);

    Files.writeString(file, manifest.replace("started_at_millis\" : 1", "started_at_millis\" : 3"));
    assertThatThrownBy(this::verifyBackup).hasMessageContaining(file + " is corrupt");

    Files.delete(getBackup().path().resolve("backup.checksum"));
    Files.writeString(
        file, manifest.replace("founding_shard_count\" : 2", "founding_shard_count\" : 1"));
    assertThatThrownBy(this::verifyBackup).hasMessageContaining("founding_shard_count 1");
    Files.writeString(file, manifest.replace("signed_ring\" : \"AQAA", "signed_ring\" : \"AQAC"));
    assertThatThrownBy(this::verifyBackup).hasMessageContaining(file + " is damaged");
    Files.writeString(file, manifest);
    assertThat(verifyBackup().shardCount()).isEqualTo(SHARD_COUNT);
  }

  @Test
  void restore_interruptedDuringInstallation_leavesNoServerAndCanBeRepeated() throws IOException {
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    Path target = root.resolve("restored");
    Path interrupted = root.resolve("interrupted");

    // The copy is what a signal would leave at this point.
    restoreBackup(
        target,
        Long.MAX_VALUE,
        (node, data, shard, files) ->
            FileUtils.copyDirectory(target.toFile(), interrupted.toFile()));

    assertThat(interrupted.toFile().list()).containsExactly(".incomplete");
    restoreBackup(interrupted, Long.MAX_VALUE, NodeServer::restoreReplica);
    assertThat(interrupted.toFile().list()).contains("cluster.json").doesNotContain(".incomplete");
    assertThat(interrupted.resolve("node-0/data/shard-1")).isNotEmptyDirectory();
  }

  @Test
  void restore_logOfUnstartedShardOrDamagedLog_reachesTheReportedTime() throws IOException {
    long savedUntilMillis;
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), getBackup().path())) {
      follower.waitUntilSaved();
      long baseMillis = getBackup().listBases().get(0).getTimeMillis();
      TestCluster.waitUntilAsserted(
          () -> assertThat(follower.readSavedUntilMillis()).isGreaterThan(baseMillis + 5_000));
      savedUntilMillis = follower.readSavedUntilMillis();
    }

    Files.createDirectory(getBackup().getLogDirectory(SHARD_COUNT));
    assertThat(verifyBackup().restoredToMillis()).isGreaterThanOrEqualTo(savedUntilMillis);

    Path progressFile = getBackup().path().resolve("progress");
    byte[] progress = Files.readAllBytes(progressFile);
    Files.write(progressFile, new byte[progress.length]);
    assertThat(restoreToNamedTime("without-progress").restoredToMillis())
        .isGreaterThanOrEqualTo(savedUntilMillis);
    Files.write(progressFile, progress);

    Path segment = FileIo.listDirectory(getBackup().getLogDirectory(0)).get(0);
    Files.write(segment, new byte[(int) Files.size(segment)]);
    assertThat(restoreToNamedTime("damaged-log").restoredToMillis()).isLessThan(savedUntilMillis);
  }

  @Test
  void follow_onlyBaseIsDeleted_downloadsAnother() throws IOException {
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), getBackup().path())) {
      follower.waitUntilSaved();
      FileUtils.deleteDirectory(getBackup().listBases().get(0).directory().toFile());
      TestCluster.waitUntilAsserted(() -> assertThat(getBackup().listBases()).hasSize(1));
    }
  }

  @Test
  void follow_interruptedDownload_deletesItAtTheStart() throws IOException {
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), getBackup().path())) {
      follower.waitUntilSaved();
    }
    Path download = Files.createDirectory(getBackup().path().resolve("incomplete"));

    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), getBackup().path())) {
      follower.waitUntilSaved();
      assertThat(download).doesNotExist();
    }
  }

  @Test
  @SuppressWarnings("try")
  void follow_backupIsBeingRead_deletesOldBasesOnlyAfterwards() throws IOException {
    try (FollowerProcess follower =
        new FollowerProcess(
            test.getCluster(), getBackup().path(), "--base-interval=1s", "--keep-bases=1")) {
      follower.waitUntilSaved();
      Path base;
      try (Closeable unused = getBackup().lockForReading()) {
        base = getBackup().listBases().get(0).directory();
        TestCluster.waitUntilAsserted(
            () -> assertThat(getBackup().listBases()).hasSizeGreaterThan(2));
        assertThat(base).exists();
      }
      TestCluster.waitUntilAsserted(() -> assertThat(base).doesNotExist());
    }
  }

  @Test
  void addShards_walletIdsCannotBeSaved_recordsAndActivatesNoShard() throws IOException {
    Path offline = test.getCluster().getDirectory().getOfflineDirectory();
    Files.createDirectories(offline.resolve("wallet-ids.gz/obstacle"));

    test.tryCommand("topology", "add-shards", "--total=3").requireFailure();

    assertThat(new ShardHistory(offline).readShardCount()).isZero();
    Topology topology = test.getCluster().getAdmin().fetchTopology();
    assertThat(topology.shards()).hasSize(3);
    assertThat(topology.getActiveShardCount()).isEqualTo(SHARD_COUNT);
    // An export-only cluster can never finish the addition.
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    assertThat(verifyBackup().shardCount()).isEqualTo(3);
  }

  @Test
  void restore_earlierRestoreWasAheadAndKeptLess_raisesSerialsAndRewindsTheConsumer()
      throws IOException {
    test.createPayer(0);
    assertThat(test.runCommand("bank", "feed", "read", "--consumer=core")).contains("deposit");
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    long earlierFloor = (System.currentTimeMillis() + Duration.ofDays(1).toMillis()) * 1_000;
    Files.writeString(
        test.getCluster().getDirectory().getOfflineDirectory().resolve("restores.json"),
        """
        {"format_version": 1,
         "restores": [{"serial_floor": %d, "consumers": ["core"],
           "consumer_indexes": [1, 0], "gap_indexes": [1, 0]}]}
        """
            .formatted(earlierFloor));

    test.restoreCluster(getBackup().path());

    String steps = test.tryCommand("bank", "feed", "read", "--consumer=core").requireFailure();
    assertThat(steps).contains("from cursor 1-0 on");
    String resumeCursor = steps.replaceFirst("(?s).*feed commit core ([0-9-]+).*", "$1");
    assertThat(test.runCommand("bank", "feed", "commit", "core", resumeCursor).strip())
        .endsWith(" 1-0");
    assertThat(
            test.tryCommand("bank", "feed", "read", "--cursor=" + (earlierFloor + 1))
                .requireFailure())
        .contains("from position 1 on");
    assertThat(test.runCommand("bank", "feed", "read", "--cursor=1")).contains("allowance");
    assertThat(test.createPayer(0).createPayment(0, test.createWallet(0), 1).body().serial())
        .isGreaterThan(earlierFloor + 1_000_000);
    test.assertLedgerConsistent();
  }

  @Test
  void importWallets_lostWalletWasRegisteredInNfc_needsAndKeepsItsFormerId() throws IOException {
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    String wallet = test.getBank().createWallet("Caf\u00e9").id().toString();
    test.restoreCluster(getBackup().path());
    test.runCommand("bank", "policy", "--currency=EUR", "--minor-unit-digits=2");
    String content = "external_reference,former_wallet\nCafe\u0301,%s\nother,\n";
    Path file = Files.writeString(root.resolve("wallets.csv"), content.formatted(""));

    assertThat(test.tryCommand("bank", "import-wallets", file.toString()).requireFailure())
        .contains("line 2", "add former_wallet")
        .doesNotContain("line 3");
    Files.writeString(file, content.formatted(wallet));
    test.runCommand("bank", "import-wallets", file.toString());

    assertThat(test.runCommand("bank", "show", wallet)).contains("Caf");
  }

  @Test
  void findPayment_serialOfARestoredLedger_showsThePayment() throws IOException {
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    test.restoreCluster(getBackup().path());
    SamplePayment payment = test.createPayer(0).createPayment(0, test.createWallet(0), 1);
    test.settlePayment(payment);

    assertThat(
            test.runCommand(
                "bank",
                "payment",
                payment.body().payer().toString(),
                String.valueOf(payment.body().serial())))
        .contains(payment.body().computeId().toString());
    test.assertLedgerConsistent();
  }

  @Test
  void restore_rehearsedAndThenRunAsPrinted_settlesTheSpooledPayment() throws IOException {
    SampleWallet payee = test.createWallet(0);
    SamplePayment payment = test.createPayer(0).createPayment(0, payee, 100);
    LocalCluster old = test.getCluster();
    BackupWriter.writeBackup(old.getAdmin(), getBackup().path());
    assertThat(
            Restores.of(getBackup().path(), old, "--rehearsal")
                .runRestore(root.resolve("rehearsal"), LAYOUT)
                .requireSuccess())
        .doesNotContain("which replaces", "Admit phones");
    old.killServer(ServerId.ofNode(0));
    ApiClient api = GatewayClients.load(old.getDirectory().configFile()).createPublicClient();
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(api.execute(PublicCalls.uploadPackets(List.of(payment.packet()))))
                .containsExactly(UploadResult.Undecided.RETRY));
    old.getServers().stopAll();
    ServerId gateway = ServerId.ofGateway(0);

    try (LocalCluster restored =
            LocalCluster.start(
                new LocalClusterOptions(1, 1),
                (directory, layout) -> {
                  assertThat(
                          Restores.of(getBackup().path(), old)
                              .runRestore(directory.getPath(), layout)
                              .requireSuccess())
                      .contains("copy the *.spool files");
                  FileUtils.copyDirectory(
                      old.getDataDirectory(gateway).resolve("spool").toFile(),
                      directory.getServerDirectory(gateway).resolve("data/spool").toFile(),
                      file -> file.getName().endsWith(".spool"));
                });
        SampleBank bank = new SampleBank(restored.getDirectory())) {
      TestCluster.waitUntilAsserted(
          () -> assertThat(bank.readBalance(payee).balance()).isEqualTo(100));
    }
  }

  @Test
  void restore_restoredClusterWithShardsOption_assignsIdsUnderThatCount() throws IOException {
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    test.restoreCluster(getBackup().path());
    Path secondBackup = root.resolve("second");
    BackupWriter.writeBackup(test.getCluster().getAdmin(), secondBackup);
    test.getCluster().getServers().stopAll();

    try (LocalCluster restored =
            LocalCluster.start(
                new LocalClusterOptions(1, 1),
                Restores.of(secondBackup, test.getCluster(), "--shards=3"));
        ApiClient bank =
            GatewayClients.load(restored.getDirectory().configFile())
                .createBankClient()
                .withRetryTimeout(TestCluster.TIMEOUT)) {
      for (int index = 0; index < 8; index++) {
        String reference = "lost-" + index;
        assertThat(
                bank.execute(BankCalls.registerWallet(new Registration(reference, reference, null)))
                    .wallet()
                    .shard())
            .isEqualTo(RegisterWallet.selectShard(reference, 3));
      }
    }
  }

  @Test
  void restore_excludedIdAndUnfinishedAddShards_refusesToGuessAndReproducesTheIds()
      throws IOException {
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    String reference =
        IntStream.range(0, 100)
            .mapToObj(index -> "lost-" + index)
            .filter(candidate -> RegisterWallet.selectShard(candidate, 3) == 2)
            .findFirst()
            .orElseThrow();
    long hash =
        ByteBuffer.wrap(Sha256.computeDigest(reference.getBytes(StandardCharsets.UTF_8)))
            .getLong(Long.BYTES);
    long directoryShard = RegisterWallet.selectShard(reference, SHARD_COUNT);
    WalletId excluded =
        WalletId.of(
            2,
            (directoryShard << RegisterWallet.HASH_BITS)
                | (hash & ((1L << RegisterWallet.HASH_BITS) - 1)));
    assertThatThrownBy(
            () ->
                test.getBank()
                    .getBankApi()
                    .execute(BankCalls.depositFunds(TransactionRequest.of(excluded, 1, "early"))))
        .hasMessageContaining("does not exist");
    test.runCommand("topology", "add-shards", "--total=3");
    String formerId = new WalletId(excluded.value() + 1).toString();
    assertThat(test.runCommand("bank", "register", reference)).contains(formerId);
    Files.writeString(
        test.getCluster().getDirectory().getOfflineDirectory().resolve("wallet-ids.incomplete"),
        "{\"format_version\": 1, \"max_serial_floor\": 0}");

    test.restoreCluster(getBackup().path());

    assertThat(test.tryCommand("bank", "register", reference).requireFailure())
        .contains("former_wallet");
    assertThat(test.runCommand("bank", "register", reference, "--former-wallet=new"))
        .contains(formerId);
    assertThat(
            test.tryCommand("bank", "register", "other", "--former-wallet=0003000000000001")
                .requireFailure())
        .contains("needs shard 3");
    test.runCommand("topology", "add-shards", "--total=4");
    assertThat(
            test.tryCommand("bank", "register", "other", "--former-wallet=0003000000000001")
                .requireFailure())
        .contains("needs shard 3");
  }

  /** Only one copy of the first restore's record is left: the backup's, or the user's. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restore_againWithOutdatedOfflineDirectory_keepsTheFirstKeysAndReusesNoId(
      boolean isRecordInBackup) throws IOException {
    Instant start = Instant.now();
    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());
    List<KeyRing> rings = new ArrayList<>();
    for (String name : List.of("first", "second")) {
      Path offline = root.resolve(name + "-offline");
      FileUtils.copyDirectory(
          test.getCluster().getDirectory().getOfflineDirectory().toFile(), offline.toFile());
      ClusterDirectory restored = new ClusterDirectory(root.resolve(name).resolve("cluster.json"));
      new Restores(getBackup().path(), offline, List.of()).writeCluster(restored, LAYOUT);
      rings.add(OfflineRing.findRing(restored.getOfflineDirectory()).orElseThrow().decodeRing());
      Path userRecord = UserState.getDirectory().resolve("restores/" + rings.get(0).getBankId());
      FileUtils.deleteDirectory(
          (isRecordInBackup ? userRecord : getBackup().path().resolve("restore-records")).toFile());
    }

    int firstId = rings.get(0).getActiveKey(KeyKind.SIGNING).id();
    int secondId = rings.get(1).getActiveKey(KeyKind.SIGNING).id();
    // The ids depend on the backup's age; OfflineRingTest has their exact values. The ledger's time
    // at the backup can precede the start by a heartbeat.
    double maxAgeSeconds = Duration.between(start, Instant.now()).toSeconds() + 5;
    int maxIncrement = 100 + (int) (Short.MAX_VALUE * Math.log1p(maxAgeSeconds) / 400);
    assertThat(firstId - 1).isBetween(100, maxIncrement);
    assertThat(secondId - firstId).isBetween(100, maxIncrement);
    assertThat(rings.get(1).entries())
        .filteredOn(entry -> entry.kind() == KeyKind.SIGNING)
        .extracting(KeyEntry::id)
        .containsExactly(1, firstId, secondId);
    assertThat(root.resolve("second/offline/restores.json"))
        .content()
        .containsPattern("(?s)serial_floor.*serial_floor");
  }

  @Test
  void create_nodeHasPacketCopies_savesThem() throws IOException {
    test.getCluster().killServer(ServerId.ofGateway(0));
    Path copies =
        test.getCluster()
            .getDataDirectory(ServerId.ofNode(0))
            .resolve(FileNames.PACKET_COPY_DIRECTORY);
    // A whole record of 2 bytes, and the start of one that the node is still appending.
    byte[] records = HexFormat.of().parseHex("561601070002abcd" + "000000000100ab");
    Files.write(Files.createDirectories(copies).resolve("0_1.copy"), records);

    BackupWriter.writeBackup(test.getCluster().getAdmin(), getBackup().path());

    Path saved = getBackup().getPacketCopyDirectory().resolve("0_1.copy");
    byte[] stored = Files.readAllBytes(saved);
    assertThat(PacketCopyFile.decode(stored).content()).isEqualTo(records);
    assertThat(verifyBackup().shardCount()).isEqualTo(SHARD_COUNT);
    stored[1] ^= 1;
    Files.write(saved, stored);
    assertThatThrownBy(this::verifyBackup).hasMessageContaining(saved + " is damaged");
    Files.write(saved, new byte[0]);
    assertThatThrownBy(this::verifyBackup).hasMessageContaining(saved + " is damaged");
    records[6] ^= 1;
    PacketCopyFile.writeContent(saved, records);
    assertThatThrownBy(this::verifyBackup).hasMessageContaining(saved + " is damaged");
  }

  @Test
  void createAndRestore_linksToRootsOfNewVolumes_writeOnlyToThoseVolumes() throws IOException {
    Path links = Files.createDirectory(root.resolve("links"));
    for (String name : List.of("backup", "restored")) {
      Files.createDirectories(root.resolve(name).resolve("lost+found"));
      Files.createSymbolicLink(links.resolve(name), root.resolve(name));
    }

    BackupWriter.writeBackup(test.getCluster().getAdmin(), links.resolve("backup"));
    restoreBackup(
        links.resolve("restored"),
        Long.MAX_VALUE,
        (node, data, shard, files) -> {
          assertThat(files).startsWith(root.resolve("restored"));
          NodeServer.restoreReplica(node, data, shard, files);
        });

    assertThat(root.resolve("restored/cluster.json")).exists();
    assertThat(root.resolve("restored/lost+found")).exists();
    assertThat(root.resolve("restored/.incomplete")).doesNotExist();
  }

  /** Restores to the time that the error of a verification names. */
  private BackupContent restoreToNamedTime(String directoryName) throws IOException {
    String message = catchThrowable(this::verifyBackup).getMessage();
    assertThat(message).contains("usable only with --until ");
    Instant until = Instant.parse(message.substring(message.lastIndexOf(' ') + 1));
    return restoreBackup(
        root.resolve(directoryName), until.toEpochMilli(), NodeServer::restoreReplica);
  }

  private BackupDirectory getBackup() {
    return new BackupDirectory(root.resolve("backup"));
  }

  private BackupContent verifyBackup() throws IOException {
    return BackupVerifier.verifyBackup(getBackup(), root);
  }

  private BackupContent restoreBackup(Path target, long untilMillis, ReplicaInstaller installer)
      throws IOException {
    return new BackupRestorer(
            getBackup(),
            test.getCluster().getDirectory().getOfflineDirectory(),
            new RestoreOptions(untilMillis, Duration.ZERO, 1, true),
            installer)
        .restoreCluster(ClusterDirectory.of(target), LAYOUT);
  }
}
