package org.offpay.ledgerclient.document;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledgerclient.document.DocumentCache.CachedDocument;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's copy of one cluster document. It stays readable while shard 0 is down. Thread-safe.
 */
public final class DocumentWatcher<T> {
  private static final Logger logger = LoggerFactory.getLogger(DocumentWatcher.class);
  private static final int DOCUMENT_SHARD = 0;
  private static final int MAX_UPDATE_ATTEMPTS = 10;

  /** After this time, a version is published before it is in the cache. */
  private static final long CACHE_WRITE_TIMEOUT_MILLIS = 1_000;

  /** A document's content with its version, which is 0 for the content that {@code init} wrote. */
  public record Versioned<T>(long version, T value) {}

  private final ShardClient client;
  private final DocumentType<T> type;
  private final DocumentCache cache;
  private final Executor executor;
  private final Executor cacheExecutor;
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();
  private final AtomicLong completedReadCount = new AtomicLong();
  private final CompletableFuture<Boolean> firstConfirmation = new CompletableFuture<>();
  private final boolean hasInitialMarker;
  private volatile Versioned<T> current;

  /** The newest copy that nodes have supplied since shard 0 last answered. It is never cached. */
  private volatile @Nullable Versioned<T> provisionalCopy;

  /** A cache without a checksum, until shard 0 has confirmed or replaced it. */
  private volatile @Nullable CachedDocument unverifiedCache;

  /** The content of the last signed copy that was adopted. Confined to the document thread. */
  private byte @Nullable [] signedCopy;

  // Guarded by this.
  private boolean isReadRunning;
  private @Nullable CompletableFuture<Versioned<T>> nextRead;

  DocumentWatcher(
      ShardClient client,
      DocumentType<T> type,
      T initialValue,
      Path cacheDirectory,
      Executor executor,
      Executor cacheExecutor) {
    this.client = client;
    this.type = type;
    this.executor = executor;
    this.cacheExecutor = cacheExecutor;
    cache = new DocumentCache(FileNames.getDocumentCacheFile(cacheDirectory, type.name()));
    current = new Versioned<>(0, initialValue);
    CachedDocument cached = cache.readDocument(type).orElse(null);
    hasInitialMarker = cached != null && cached.isInitialMarker();
    if (cached != null && !hasInitialMarker) {
      current =
          new Versioned<>(
              cached.version(), type.decodeFileContent(cache.getFile(), cached.content()));
      unverifiedCache = cached.checksum() == null ? cached : null;
    }
  }

  /** Returns the latest content that this process has seen. */
  public T getValue() {
    return current.value();
  }

  public Versioned<T> getCurrent() {
    return current;
  }

  /**
   * Returns the newest known version, or nothing until shard 0 or other nodes have answered this
   * process. Before that, the initial value or the cache may be arbitrarily old.
   */
  public Optional<Versioned<T>> findConfirmed() {
    if (!firstConfirmation.isDone()) {
      return Optional.empty();
    }
    Versioned<T> copy = provisionalCopy;
    Versioned<T> latest = current;
    return Optional.of(copy != null && copy.version() > latest.version() ? copy : latest);
  }

  CompletableFuture<Boolean> getFirstConfirmation() {
    return firstConfirmation;
  }

  /** Returns whether the current version was the cluster's at some time, rather than a default. */
  boolean wasEverConfirmed() {
    return unverifiedCache == null
        && (current.version() > 0 || hasInitialMarker || firstConfirmation.isDone());
  }

  /** Records a confirmation of version 0 too, so that a missing cache always means a lost one. */
  void persistConfirmation() {
    firstConfirmation.thenRunAsync(cache::writeInitialMarker, cacheExecutor);
  }

  /** Confirms the document once the copies that were offered before this call are adopted. */
  void confirmOfferedCopies() {
    executor.execute(() -> firstConfirmation.complete(true));
  }

  /** Keeps an unsigned copy for {@link #findConfirmed} until shard 0 answers again. */
  void offerProvisionalCopy(Document document) {
    byte[] content = document.content();
    executor.execute(
        () -> {
          Versioned<T> known = provisionalCopy;
          if (content != null && (known == null || document.version() > known.version())) {
            try {
              provisionalCopy = new Versioned<>(document.version(), type.decoder().apply(content));
            } catch (RuntimeException e) {
              logger.warn("Ignoring a node's copy of document {}: {}", type.name(), e.getMessage());
            }
          }
        });
  }

  /**
   * Calls {@code listener} with the current content before returning, then with each later version
   * on the document thread. It may block briefly, but must not wait for a refresh or an update.
   */
  public void addListener(Consumer<T> listener) {
    synchronized (listeners) {
      listener.accept(current.value());
      listeners.add(listener);
    }
  }

  /**
   * Returns a version that includes every update committed before this call, after the listeners
   * have seen it. Concurrent callers share one read, but never one that started before their call.
   */
  public synchronized CompletableFuture<Versioned<T>> refresh() {
    if (nextRead == null) {
      nextRead = new CompletableFuture<>();
    }
    CompletableFuture<Versioned<T>> result = nextRead.copy();
    if (!isReadRunning) {
      startNextRead();
    }
    return result;
  }

  /**
   * Stores {@code value}, or fails with {@code VERSION_CONFLICT} if the version is not the expected
   * one.
   */
  public CompletableFuture<Versioned<T>> compareAndSet(long expectedVersion, T value) {
    return client
        .call(
            DOCUMENT_SHARD,
            new PutDocument(type.name(), expectedVersion, type.encoder().apply(value)))
        .thenCompose(done -> refresh());
  }

  /**
   * Applies {@code change} to the latest content, and again after a conflict. A lost response can
   * look like a conflict, so {@code change} should be idempotent.
   */
  public CompletableFuture<Versioned<T>> update(UnaryOperator<T> change) {
    return update(change, MAX_UPDATE_ATTEMPTS);
  }

  private CompletableFuture<Versioned<T>> update(UnaryOperator<T> change, int attemptCount) {
    CompletableFuture<Versioned<T>> attempt =
        refresh()
            .thenCompose(latest -> compareAndSet(latest.version(), change.apply(latest.value())));
    return attemptCount == 1
        ? attempt
        : Futures.recoverRefusal(
            attempt, RefusalCode.VERSION_CONFLICT, () -> update(change, attemptCount - 1));
  }

  String getName() {
    return type.name();
  }

  DocumentCache getCache() {
    return cache;
  }

  /** Returns how often shard 0 has answered. */
  long getCompletedReadCount() {
    return completedReadCount.get();
  }

  /** Returns the current version, with its content if it is newer than {@code knownVersion}. */
  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  Document exportDocument(long knownVersion) {
    if (unverifiedCache != null) {
      return new Document(0, null);
    }
    Versioned<T> latest = current;
    return new Document(
        latest.version(),
        latest.version() > knownVersion ? type.encoder().apply(latest.value()) : null);
  }

  /** Adopts another process's copy if its version is higher. */
  void offerDocument(Document document) {
    if (document.version() > current.version()) {
      adoptIfChanged(document, /* minVersion= */ 0);
    }
  }

  /**
   * Adopts another process's copy unless the type's decoder refuses it as forged or outdated. Its
   * version is not signed and is ignored: a false one would hide every later update on shard 0.
   */
  void offerSignedDocument(Document document) {
    byte[] content = document.content();
    if (content != null) {
      executor.execute(() -> adoptSignedCopy(content));
    }
  }

  private void adoptSignedCopy(byte[] content) {
    // The version of a cache without a checksum may be damaged, and must not get one.
    if (Arrays.equals(content, signedCopy) || unverifiedCache != null) {
      return;
    }
    T value;
    try {
      value = type.decoder().apply(content);
    } catch (RuntimeException e) {
      logger.debug("Ignoring a node's copy of document {}: {}", type.name(), e.getMessage());
      return;
    }
    signedCopy = content;
    publishDocument(new Versioned<>(current.version(), value), content);
    logger.info("Adopted a node's copy of document {}", type.name());
  }

  private synchronized void startNextRead() {
    CompletableFuture<Versioned<T>> result = nextRead;
    nextRead = null;
    isReadRunning = result != null;
    if (result == null) {
      return;
    }
    long knownVersion = current.version();
    client
        .call(
            DOCUMENT_SHARD,
            new GetDocument(type.name(), unverifiedCache == null ? knownVersion : 0))
        .thenCompose(
            document -> {
              completedReadCount.incrementAndGet();
              return adoptIfChanged(document, knownVersion);
            })
        .whenComplete(
            (latest, error) -> {
              startNextRead();
              if (error == null) {
                provisionalCopy = null;
                firstConfirmation.complete(true);
                result.complete(latest);
              } else {
                result.completeExceptionally(error);
              }
            });
  }

  private CompletableFuture<Versioned<T>> adoptIfChanged(Document document, long minVersion) {
    if (document.version() == current.version() && unverifiedCache == null) {
      return CompletableFuture.completedFuture(current);
    }
    return CompletableFuture.supplyAsync(() -> adoptDocument(document, minVersion), executor)
        .whenComplete(
            (latest, error) -> {
              if (error != null) {
                logger.error(
                    "Cannot adopt document {}: {}",
                    type.name(),
                    Futures.unwrapError(error).getMessage());
              }
            });
  }

  private Versioned<T> adoptDocument(Document document, long minVersion) {
    CachedDocument unverified = unverifiedCache;
    boolean hasCachedContent =
        unverified != null && Arrays.equals(unverified.content(), document.content());
    if (document.version() < minVersion && !hasCachedContent) {
      // Overwriting the cache could destroy the last copy of a key.
      throw new IllegalStateException(
          "shard 0 has version %d, older than version %d in %s; if the cluster was restored from a backup, remove that file and restart"
              .formatted(document.version(), minVersion, cache.getFile()));
    }
    if (document.version() <= current.version() && unverified == null) {
      return current;
    }
    byte[] content = requireNonNull(document.content());
    Versioned<T> latest = new Versioned<>(document.version(), type.decoder().apply(content));
    publishDocument(latest, content);
    logger.info("Adopted version {} of document {}", latest.version(), type.name());
    return latest;
  }

  private void publishDocument(Versioned<T> latest, byte[] content) {
    CompletableFuture.runAsync(() -> cache.writeDocument(latest.version(), content), cacheExecutor)
        .completeOnTimeout(null, CACHE_WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    synchronized (listeners) {
      current = latest;
      unverifiedCache = null;
      listeners.forEach(listener -> notifyListener(listener, latest));
    }
  }

  private void notifyListener(Consumer<T> listener, Versioned<T> latest) {
    try {
      listener.accept(latest.value());
    } catch (RuntimeException e) {
      logger.error(
          "A listener failed on version {} of document {}", latest.version(), type.name(), e);
    }
  }
}
