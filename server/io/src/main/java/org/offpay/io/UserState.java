package org.offpay.io;

import java.nio.file.Path;

/** What commands keep for their user, apart from the directories that get copied and restored. */
public final class UserState {
  private UserState() {}

  /** The directory may not exist. */
  public static Path getDirectory() {
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    return stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local/state/offpay")
        : Path.of(stateHome, "offpay");
  }
}
