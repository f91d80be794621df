package org.offpay.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** What an application can tell about the files of its snapshots. Called on any thread. */
public interface SnapshotFormat {
  /**
   * Checks the file {@code name} of the complete snapshot in {@code directory} against checksums
   * inside it, and throws if it is damaged. The group's own checksum of a file covers only damage
   * that happens after the group has first read it.
   */
  default void verifySnapshotFile(Path directory, String name) throws IOException {}

  /**
   * Returns whether damage to the file {@code name} fails a read instead of changing its result. A
   * replica can then run with that damage until another member supplies a snapshot.
   */
  default boolean isVerifiedOnRead(String name) {
    return false;
  }

  /**
   * Returns whether this is a <em>shared</em> file: immutable, normally identical on all members,
   * verified on read, and not needed to load the snapshot. The group may supply it empty or short,
   * and later write its content in place, so the application must hard-link it.
   */
  default boolean isSharedFile(String name, long sizeBytes) {
    return false;
  }

  /** Returns a directory outside the replica that may hold shared files under their names. */
  default Optional<Path> findSharedFileDirectory() {
    return Optional.empty();
  }
}
