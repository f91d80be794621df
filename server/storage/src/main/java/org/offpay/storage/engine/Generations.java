package org.offpay.storage.engine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The writes that have not reached RocksDB: one mutable generation, and the frozen ones that the
 * background thread is writing. A generation is dropped only after RocksDB returns its rows, so a
 * reader that calls {@link #listNewestFirst} before it reads RocksDB misses nothing.
 *
 * @param <G> the type of a generation
 */
public final class Generations<G> {
  private static final int MAX_FROZEN_COUNT = 3;

  private final BackgroundWriter writer;
  private final Supplier<G> generationFactory;
  private final Consumer<G> generationWriter;
  private final Queue<CompletableFuture<Void>> recentWrites = new ArrayDeque<>();
  private volatile List<G> newestFirst;
  private G active;

  public Generations(
      BackgroundWriter writer, Supplier<G> generationFactory, Consumer<G> generationWriter) {
    this.writer = writer;
    this.generationFactory = generationFactory;
    this.generationWriter = generationWriter;
    active = generationFactory.get();
    newestFirst = List.of(active);
  }

  /** Returns the mutable generation. Only for the thread that holds the ledger's lock. */
  public G getActive() {
    return active;
  }

  public List<G> listNewestFirst() {
    return newestFirst;
  }

  /** Queues the active generation for writing. Blocks while the disk is too far behind. */
  public void freezeActive() {
    if (recentWrites.size() == MAX_FROZEN_COUNT) {
      writer.awaitWrite(recentWrites.remove());
    }
    G frozen = active;
    active = generationFactory.get();
    addNewest(active);
    recentWrites.add(
        writer.submitWrite(
            "write a generation",
            () -> {
              generationWriter.accept(frozen);
              removeOldest();
            }));
  }

  private synchronized void addNewest(G generation) {
    newestFirst = Stream.concat(Stream.of(generation), newestFirst.stream()).toList();
  }

  private synchronized void removeOldest() {
    newestFirst = List.copyOf(newestFirst.subList(0, newestFirst.size() - 1));
  }
}
