package org.offpay.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingOpener;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.crypto.keyring.SecretFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bank's keys on a node. They open with the wrapping key in its configuration directory, which
 * no snapshot or backup includes. A node of a cluster that was created before release 0.8.0 has
 * none until {@code offpay keys share}, and leaves the signing to the gateways. Thread-safe.
 */
final class NodeKeys {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeKeys.class);

  private final Path directory;
  private volatile @Nullable OnlineKeys keys;

  // Guarded by this.
  private @Nullable KeyRingOpener opener;
  private byte @Nullable [] unopenedContent;
  private String loggedProblem = "";

  NodeKeys(Path directory) {
    this.directory = directory;
    // Only here, because repeating a wrong PIN would lock its token.
    if (hasProtectedKey()) {
      opener = new KeyRingOpener(NativeCryptoProvider.INSTANCE, directory);
    }
    Path initialRing = FileNames.getInitialDocumentFile(directory, KeyRingDocument.NAME);
    if (Files.exists(initialRing)) {
      offerRing(ConfigCodec.readBytes(initialRing));
    }
  }

  @Nullable OnlineKeys findKeys() {
    return keys;
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder(
            "offpay.node.key.ring.version",
            () -> {
              OnlineKeys current = keys;
              return current == null ? -1 : current.getRing().version();
            })
        .description("The version with which this node signs verdicts, or -1 if it has no keys")
        .register(registry);
  }

  /** Takes the content of the key ring document, which is empty for version 0. */
  synchronized void offerRing(byte[] content) {
    if (content.length > 0) {
      unopenedContent = content;
      openOfferedRing();
    }
  }

  /** Call it periodically, because the wrapping key can arrive after its ring. */
  synchronized void openOfferedRing() {
    byte[] content = unopenedContent;
    if (content == null || (opener == null && !KeyFiles.hasWrappingKey(directory))) {
      return;
    }
    try {
      if (opener == null && hasProtectedKey()) {
        throw new IllegalStateException("a protected wrapping key needs a restart of the node");
      }
      KeyRingOpener current =
          opener != null ? opener : new KeyRingOpener(NativeCryptoProvider.INSTANCE, directory);
      keys = current.openRing(KeyRingDocument.TYPE.decoder().apply(content));
      opener = current;
      unopenedContent = null;
    } catch (RuntimeException e) {
      String problem = String.valueOf(e.getMessage());
      if (!problem.equals(loggedProblem)) {
        LOGGER.warn(
            "Cannot open the key ring, so gateways sign what this node cannot: {}", problem);
        loggedProblem = problem;
      }
    }
  }

  private boolean hasProtectedKey() {
    return KeyFiles.hasWrappingKey(directory)
        && SecretFiles.isProtected(KeyFiles.getWrappingKeyFile(directory));
  }
}
