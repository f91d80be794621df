package org.offpay.crypto.keyring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Console;
import java.nio.file.Path;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;

/**
 * Gets the passphrase or PIN of a protected key: from the file that a variable names, and otherwise
 * from the terminal. It is never an argument or a variable's value, which other processes can read.
 */
public final class Passphrases {
  private static final String ROOT_VARIABLE = "OFFPAY_ROOT_PASSPHRASE_FILE";
  private static final String VARIABLE = "OFFPAY_PASSPHRASE_FILE";

  private Passphrases() {}

  static String readPassphrase(Path keyFile) {
    String variable = keyFile.endsWith(KeyFiles.ROOT_KEY) ? ROOT_VARIABLE : VARIABLE;
    String fileName = System.getenv(variable);
    return fileName == null || fileName.isEmpty()
        ? promptUser(
            "Passphrase or PIN of " + keyFile,
            keyFile + " is protected: set " + variable + " to a file with its passphrase or PIN")
        : readFirstLine(Path.of(fileName));
  }

  public static String readFirstLine(Path file) {
    return new String(ConfigCodec.readBytes(file), UTF_8)
        .lines()
        .findFirst()
        .filter(line -> !line.isEmpty())
        .orElseThrow(
            () -> new ConfigException(file + ": expected a passphrase or PIN in its first line"));
  }

  /** Throws a {@link ConfigException} with {@code errorMessage} if there is no terminal to ask. */
  @SuppressWarnings(
      "SystemConsoleNull") // Null without a terminal, except on JDK 22 to 24, where the read ends.
  public static String promptUser(String prompt, String errorMessage) {
    Console console = System.console();
    char[] answer = console == null ? null : console.readPassword("%s: ", prompt);
    if (answer == null || answer.length == 0) {
      throw new ConfigException(errorMessage);
    }
    return new String(answer);
  }
}
