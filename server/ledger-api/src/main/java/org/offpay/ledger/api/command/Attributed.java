package org.offpay.ledger.api.command;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardCodec;

/**
 * One of the bank's commands with its actor and reason, which each event that it appends then has.
 * Its reply is that of the command.
 *
 * @param <R> the type of the command's result
 */
public record Attributed<R>(Attribution attribution, byte[] encodedCommand) implements Command<R> {
  /**
   * None carries an epoch or needs more than a bank gateway's rights, which a node checks only on
   * the outer command.
   */
  public static final List<Class<? extends Command<?>>> PERMITTED_TYPES =
      List.of(
          RegisterWallet.class,
          RegisterFormerWallet.class,
          CreateWallet.class,
          Deposit.class,
          Withdraw.class,
          SetWalletStatus.class,
          SetOrderedStatus.class,
          ReplaceKey.class,
          ReplaceKeyByReference.class,
          AddDevice.class,
          RevokeDevice.class,
          AmendWallet.class,
          EraseWallet.class,
          CompensateClaim.class,
          PayClaim.class,
          PayCompensatedClaim.class);

  public Attributed {
    Limits.requirePresent("attribution", attribution);
    Class<?> type =
        ShardCodec.getRequestType(Limits.requirePresent("encoded_command", encodedCommand));
    if (!PERMITTED_TYPES.contains(type)) {
      throw new RefusalException(
          RefusalCode.INVALID_ARGUMENT, type.getSimpleName() + " takes no attribution");
    }
  }

  /** Returns {@code command} itself if {@code attribution} is null. */
  public static <R> Command<R> wrap(Command<R> command, @Nullable Attribution attribution) {
    return attribution == null
        ? command
        : new Attributed<>(attribution, ShardCodec.encodeRequest(command));
  }

  /**
   * Returns nothing if the command is malformed. It may be in the log already, so this must not
   * throw.
   */
  public Optional<Command<?>> decodeCommand() {
    try {
      return Optional.of((Command<?>) ShardCodec.decodeRequest(encodedCommand));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
