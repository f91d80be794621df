package org.offpay.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notes which shards credit the wallets that have asked for it, so that a seller's statement scans
 * only those. It is a cache of one replica: a wallet that it lacks has every shard scanned.
 */
final class CreditSources {
  /** About 10 MB of heap, for the sellers of a shard with a million wallets. */
  static final int MAX_WALLET_COUNT = 1 << 16;

  /** The shards whose credits were applied since the statement had {@code version}. */
  private record Note(long version, BitSet shards) {}

  /** The phone holds the version of {@code latest}, or of {@code earlier} if an answer was lost. */
  private record Notes(@Nullable Note earlier, Note latest) {}

  private final Long2ObjectLinkedOpenHashMap<Notes> notesByWallet =
      new Long2ObjectLinkedOpenHashMap<>();

  void recordCredit(long wallet, int sourceShard) {
    Notes notes = notesByWallet.get(wallet);
    if (notes != null) {
      notes.latest().shards().set(sourceShard);
      if (notes.earlier() != null) {
        notes.earlier().shards().set(sourceShard);
      }
    }
  }

  /**
   * Returns at least the sources since {@code heldVersion}, or null if they are unknown, and starts
   * a note at {@code currentVersion}. A wallet's versions only increase.
   */
  @Nullable List<Integer> readSources(long wallet, long heldVersion, long currentVersion) {
    Note held = heldVersion <= currentVersion ? findNote(wallet, heldVersion) : null;
    if (currentVersion >= 0) {
      // A hedged request or another device must not discard the note of the version that it lacks.
      Notes previous = notesByWallet.get(wallet);
      Note earlier = held == null && previous != null ? previous.latest() : held;
      notesByWallet.putAndMoveToLast(
          wallet, new Notes(earlier, new Note(currentVersion, new BitSet())));
      if (notesByWallet.size() > MAX_WALLET_COUNT) {
        notesByWallet.removeFirst();
      }
    }
    if (heldVersion == currentVersion && heldVersion >= 0) {
      return List.of();
    }
    return held == null ? null : held.shards().stream().boxed().toList();
  }

  private @Nullable Note findNote(long wallet, long heldVersion) {
    Notes notes = notesByWallet.get(wallet);
    if (notes == null) {
      return null;
    }
    if (notes.latest().version() <= heldVersion) {
      return notes.latest();
    }
    Note earlier = notes.earlier();
    return earlier != null && earlier.version() <= heldVersion ? earlier : null;
  }
}
