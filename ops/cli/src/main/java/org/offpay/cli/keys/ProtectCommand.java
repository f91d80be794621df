package org.offpay.cli.keys;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.crypto.keyring.Passphrases;
import org.offpay.crypto.keyring.Pkcs11Key;
import org.offpay.crypto.keyring.SecretFiles;
import org.offpay.protocol.crypto.SecretBytes;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code offpay keys protect}. It needs no cluster, so it can run on the host that has the token.
 */
@Command(
    name = "protect",
    description =
        "Encrypt a key file under a passphrase or a PKCS #11 token, or change its protection.",
    footer =
        "%nA server or command then reads the passphrase or PIN from the file in OFFPAY_PASSPHRASE_FILE, or for the root key OFFPAY_ROOT_PASSPHRASE_FILE, or asks for it.")
final class ProtectCommand implements Callable<Integer> {
  private static final String FILE_DESCRIPTION = "A root-key.json or wrapping-key.json.";

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION)
  private Path file;

  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description = "Has the new passphrase, or the token's PIN, in its first line (default: ask).")
  private @Nullable Path passphraseFile;

  @ArgGroup(exclusive = false)
  private @Nullable TokenOptions token;

  static final class TokenOptions {
    @Option(
        names = "--pkcs11-library",
        required = true,
        paramLabel = "FILE",
        description = "The token's driver.")
    private Path library;

    @Option(
        names = "--pkcs11-slot",
        required = true,
        paramLabel = "ID",
        description = "The token's slot id, in decimal.")
    private long slot;

    @Option(
        names = "--pkcs11-key",
        paramLabel = "LABEL",
        description = "Its AES key, which is generated if it is absent (default: offpay).")
    private String label = "offpay";
  }

  @Override
  public Integer call() throws IOException {
    Pkcs11Key key =
        token == null
            ? null
            : new Pkcs11Key(token.library.toAbsolutePath().toString(), token.slot, token.label);
    SecretBytes secret = SecretFiles.readSecret(file);
    SecretFiles.writeProtected(
        file,
        secret,
        passphraseFile == null ? promptTwice() : Passphrases.readFirstLine(passphraseFile),
        key);
    command
        .commandLine()
        .getOut()
        .printf(
            "%s is protected, and is lost with its %s. Replace every earlier copy of it.%n",
            file, key == null ? "passphrase" : "token's key");
    return 0;
  }

  private static String promptTwice() {
    String error = "there is no answer from a terminal: pass --passphrase-file";
    String passphrase = Passphrases.promptUser("New passphrase, or the token's PIN", error);
    if (!passphrase.equals(Passphrases.promptUser("Again", error))) {
      throw new IllegalArgumentException("the two entries differ");
    }
    return passphrase;
  }

  @Command(name = "unprotect", description = "Decrypt a key file.")
  static final class Unprotect implements Callable<Integer> {
    @Spec private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION)
    private Path file;

    @Override
    public Integer call() throws IOException {
      SecretFiles.writeSecret(file, SecretFiles.readSecret(file));
      command.commandLine().getOut().println(file + " is not protected.");
      return 0;
    }
  }
}
