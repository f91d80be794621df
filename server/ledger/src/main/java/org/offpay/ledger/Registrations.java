package org.offpay.ledger;

import static org.offpay.ledger.api.command.RegisterWallet.HASH_BITS;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.EraseRegistration;
import org.offpay.ledger.api.command.ExcludeWalletId;
import org.offpay.ledger.api.command.MarkNoEarlyWrites;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ResolveWalletReference;
import org.offpay.ledger.api.query.CheckNoEarlyWrites;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.ListExcludedWalletIds;
import org.offpay.ledger.api.query.ReadNoEarlyWritesMark;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;

/** Assigns wallet ids to external references, and creates wallets. */
final class Registrations {
  /** Bounds how many taken or excluded ids the assignment of a former id can have skipped. */
  private static final int MAX_SKIPPED_ID_COUNT = 64;

  private final int shard;
  private final RowStore rows;
  private final ShardFormat format;
  private final Wallets wallets;
  private final RestoreState restore;
  private final AccountEvents events;
  private long walletCount;

  Registrations(
      int shard,
      RowStore rows,
      ShardFormat format,
      Wallets wallets,
      RestoreState restore,
      AccountEvents events,
      long walletCount) {
    this.events = events;
    this.format = format;
    this.restore = restore;
    this.walletCount = walletCount;
    this.shard = shard;
    this.rows = rows;
    this.wallets = wallets;
  }

  /** The hash of name and key tells a retry from another use of the reference. */
  record Registration(WalletId wallet, long argumentHash) {}

  static int getDirectoryShard(WalletId wallet) {
    return RegisterWallet.getDirectoryShard(wallet);
  }

  /** Returns whether this shard, as the directory shard of {@code wallet}, has assigned the id. */
  boolean isAssigned(WalletId wallet) {
    Table table = wallet.shard() == shard ? Table.PROFILE : Table.ASSIGNED_ID;
    return rows.get(table.createKey(wallet.value())) != null;
  }

  long getWalletCount() {
    return walletCount;
  }

  /** Registers the wallet under the id that {@link #checkRegistration} selects. */
  RegisterWallet.Result register(
      RegisterWallet command,
      int shardCount,
      @Nullable WalletId formerWallet,
      boolean requiresFormerWallet) {
    RegisterWallet.Result result =
        checkRegistration(command, shardCount, formerWallet, requiresFormerWallet);
    if (result.repeated()) {
      return result;
    }
    WalletId wallet = result.wallet();
    rows.put(
        Table.REGISTRATION.createKey(command.externalReference()),
        Cbor.encode(new Registration(wallet, hashArguments(command))));
    if (wallet.shard() == shard) {
      putNewProfile(wallet, command);
    } else {
      rows.put(Table.ASSIGNED_ID.createKey(wallet.value()), Table.NO_VALUE);
    }
    return result;
  }

  /**
   * Returns the answer to a registration, and writes nothing. An exclusion of {@code formerWallet}
   * does not apply: it is later than the lost assignment.
   *
   * @param requiresFormerWallet whether only a reserved id is assigned without {@code formerWallet}
   */
  RegisterWallet.Result checkRegistration(
      RegisterWallet command,
      int shardCount,
      @Nullable WalletId formerWallet,
      boolean requiresFormerWallet) {
    if (formerWallet == null || formerWallet.value() == 0) {
      return selectId(
          command,
          shardCount,
          () -> assignKnownId(command, requiresFormerWallet && formerWallet == null));
    }
    RegisterWallet.Result result =
        selectId(command, shardCount, () -> checkFormerWallet(command, shardCount, formerWallet));
    if (!result.wallet().equals(formerWallet)) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "external_reference "
              + command.externalReference()
              + " is registered as wallet "
              + result.wallet()
              + ", not as former_wallet "
              + formerWallet);
    }
    return result;
  }

  private WalletId assignKnownId(RegisterWallet command, boolean requiresReservedId) {
    WalletId wallet = assignId(command);
    if (requiresReservedId && !restore.isReserved(wallet)) {
      throw new RefusalException(
          RefusalCode.INVALID_ARGUMENT,
          "the restore cannot tell which id external_reference "
              + command.externalReference()
              + " had, because of an 'add-shards'; send that id as former_wallet, or "
              + new WalletId(0)
              + " if the wallet is new");
    }
    return wallet;
  }

  private WalletId checkFormerWallet(RegisterWallet command, int shardCount, WalletId wallet) {
    long skippedCount =
        (wallet.value() - hash(command.externalReference().getBytes(StandardCharsets.UTF_8)))
            & ((1L << HASH_BITS) - 1);
    String problem;
    if (!restore.isRestored()) {
      problem = "is not lost: the ledger was never restored";
    } else if (skippedCount > MAX_SKIPPED_ID_COUNT
        || wallet.shard() >= shardCount
        || !wallet.equals(WalletId.of(wallet.shard(), createNumber(wallet.value())))) {
      problem = "cannot be the id of external_reference " + command.externalReference();
    } else if (isAssigned(wallet)) {
      problem = "belongs to another external_reference";
    } else {
      return wallet;
    }
    throw new RefusalException(
        RefusalCode.INVALID_ARGUMENT, "former_wallet " + wallet + " " + problem);
  }

  private static long hashArguments(RegisterWallet command) {
    byte[] name = command.displayName().getBytes(StandardCharsets.UTF_8);
    return hash(name) ^ (command.publicKey() == null ? 0 : hash(command.publicKey()));
  }

  private RegisterWallet.Result selectId(
      RegisterWallet command, int shardCount, Supplier<WalletId> newId) {
    byte[] key = Table.REGISTRATION.createKey(command.externalReference());
    Registration existing = Rows.read(rows, key, Registration.class);
    if (existing != null) {
      if (existing.argumentHash() != hashArguments(command)) {
        throw new RefusalException(
            RefusalCode.REFERENCE_CONFLICT,
            "external_reference "
                + command.externalReference()
                + " is registered as wallet "
                + existing.wallet()
                + " with another name or key");
      }
      return new RegisterWallet.Result(existing.wallet(), true);
    }
    if (findErased(command.externalReference()) != null) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "this external_reference belongs to an erased wallet; use another");
    }
    Limits.requireRange("home_shard", command.homeShard(), 0, shardCount - 1);
    return new RegisterWallet.Result(newId.get(), false);
  }

  Done create(CreateWallet command) {
    Limits.requireRange("the wallet's shard", command.wallet().shard(), shard, shard);
    if (!wallets.contains(command.wallet())) {
      putNewProfile(command.wallet(), command.registration());
    }
    return new Done();
  }

  WalletId resolve(ResolveWalletReference command, OpenWrites openWrites) {
    AnswerRow answer = AnswerRow.ofDigest(rows, Table.REFUSED_RESOLUTION, command);
    answer.replayAnswer(command);
    if (format.isAtLeast(EntryFormat.V5)) {
      answer =
          new AnswerRow(
              rows,
              createEarlyWriteKey(command.walletReference(), command.transactionReference()),
              Table.NO_VALUE);
      answer.replayAnswer(command);
    }
    return resolveUnanswered(command, answer, openWrites);
  }

  private WalletId resolveUnanswered(
      ResolveWalletReference command, AnswerRow answer, OpenWrites openWrites) {
    // It has the id of the write, whose kind and amount the gateway adds.
    OpenWrite write =
        OpenWrite.ofTransaction(
            ExternalTransaction.Kind.DEPOSIT,
            null,
            command.walletReference(),
            command.transactionReference(),
            0);
    return openWrites.runAttempt(
        write,
        () -> {
          WalletId registered = findWallet(command.walletReference());
          if (registered != null) {
            return registered;
          }
          if (format.isAtLeast(EntryFormat.V5)) {
            rows.put(createEarlyWriteKey(command.walletReference(), ""), Table.NO_VALUE);
          }
          Reply.Refusal refusal =
              new Reply.Refusal(
                  RefusalCode.NOT_FOUND,
                  "no wallet had external_reference "
                      + command.walletReference()
                      + " when transaction "
                      + command.transactionReference()
                      + " was first sent");
          if (openWrites.isDeferred(write, refusal.code())) {
            throw OpenWrites.createAnswer(refusal);
          }
          return answer.storeAnswer(command, refusal);
        });
  }

  /**
   * Throws the refusal that a transaction got when it named {@code wallet} by its external
   * reference. If another shard holds the registration, the gateway has asked that one.
   */
  void replayRefusal(WalletId wallet, String transactionReference, OpenWrites openWrites) {
    // Most shards have no row that a resolution could replay or close.
    boolean hasOtherRows =
        Table.REFUSED_RESOLUTION.mayHaveRows(rows)
            || Table.OPEN_WRITE.mayHaveRows(rows)
            || Table.OPEN_REQUEST.mayHaveRows(rows)
            || Table.CANCELLED_WRITE.mayHaveRows(rows);
    if ((hasOtherRows || Table.EARLY_WRITE.mayHaveRows(rows)) && wallets.contains(wallet)) {
      String walletReference = wallets.getProfile(wallet).externalReference();
      if ((hasOtherRows
              || rows.get(createEarlyWriteKey(walletReference, transactionReference)) != null)
          && rows.get(Table.REGISTRATION.createKey(walletReference)) != null) {
        resolve(new ResolveWalletReference(walletReference, transactionReference), openWrites);
      }
    }
  }

  void addHandlers(RequestHandlers handlers) {
    handlers.add(CheckNoEarlyWrites.class, query -> hasNoEarlyWrites(query.walletReference()));
    handlers.add(
        MarkNoEarlyWrites.class,
        command -> {
          wallets.getProfile(command.wallet());
          return putMark(Table.NO_EARLY_WRITES, command.wallet());
        });
    handlers.add(
        ReadNoEarlyWritesMark.class, query -> hasMark(Table.NO_EARLY_WRITES, query.wallet()));
    handlers.add(EraseRegistration.class, this::eraseRegistration);
    handlers.add(ExcludeWalletId.class, command -> excludeId(command.wallet()));
    handlers.add(
        ListExcludedWalletIds.class,
        query ->
            new ListExcludedWalletIds.Result(
                Rows.list(
                    rows,
                    Table.EXCLUDED_ID.createKey(query.fromWallet().value()),
                    Table.EXCLUDED_ID.createEndKey(),
                    query.limit(),
                    (key, value) -> new WalletId(Table.getField(key, 0)))));
  }

  Done excludeId(WalletId wallet) {
    return putMark(Table.EXCLUDED_ID, wallet);
  }

  /** The keys of the three tables are digests, so any of their rows may concern the wallet. */
  private boolean hasNoEarlyWrites(String walletReference) {
    return rows.get(Table.REGISTRATION.createKey(walletReference)) != null
        && rows.get(createEarlyWriteKey(walletReference, "")) == null
        && Stream.of(Table.REFUSED_RESOLUTION, Table.OPEN_WRITE, Table.CANCELLED_WRITE)
            .allMatch(
                table ->
                    Rows.list(rows, table.createKey(), table.createEndKey(), 1, (key, value) -> key)
                        .isEmpty());
  }

  private static byte[] createEarlyWriteKey(String walletReference, String transactionReference) {
    return Table.EARLY_WRITE.createKey(
        Sha256.computeDigest(Cbor.encode(List.of(walletReference, transactionReference))));
  }

  private Done putMark(Table table, WalletId wallet) {
    rows.put(table.createKey(wallet.value()), Table.NO_VALUE);
    return new Done();
  }

  private boolean hasMark(Table table, WalletId wallet) {
    return rows.get(table.createKey(wallet.value())) != null;
  }

  WalletId find(FindRegistration query) {
    WalletId wallet = findWallet(query.externalReference());
    if (wallet == null) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND, "no wallet has external_reference " + query.externalReference());
    }
    return wallet;
  }

  /** An erased wallet's profile no longer leads to its directory shard. */
  void bypassDirectory(WalletId wallet) {
    putMark(Table.NO_EARLY_WRITES, wallet);
  }

  private EraseRegistration.Result eraseRegistration(EraseRegistration command) {
    List<RowQueue.Item> items =
        Rows.list(
            rows,
            Table.REGISTRATION.createKey(command.fromReference()),
            Table.REGISTRATION.createEndKey(),
            Erasures.MAX_STEP_SIZE,
            RowQueue.Item::new);
    String reference = null;
    for (RowQueue.Item item : items) {
      reference = new String(item.key(), 1, item.key().length - 1, StandardCharsets.UTF_8);
      if (Cbor.decode(item.value(), Registration.class).wallet().equals(command.wallet())) {
        rows.put(createErasedKey(reference), Cbor.encode(command.wallet()));
        rows.delete(item.key());
        return new EraseRegistration.Result(null);
      }
    }
    return new EraseRegistration.Result(items.size() == Erasures.MAX_STEP_SIZE ? reference : null);
  }

  private @Nullable WalletId findWallet(String reference) {
    Registration registration =
        Rows.read(rows, Table.REGISTRATION.createKey(reference), Registration.class);
    return registration != null ? registration.wallet() : findErased(reference);
  }

  private @Nullable WalletId findErased(String reference) {
    return Table.ERASED_REGISTRATION.mayHaveRows(rows)
        ? Rows.read(rows, createErasedKey(reference), WalletId.class)
        : null;
  }

  private static byte[] createErasedKey(String reference) {
    return Table.ERASED_REGISTRATION.createKey(
        Sha256.computeDigest(reference.getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * Derives the id from the reference. A counter would, after a restore from backup, give a new
   * customer the id that payee addresses in circulation still name.
   */
  private WalletId assignId(RegisterWallet command) {

    long candidate = hash(command.externalReference().getBytes(StandardCharsets.UTF_8));
    while (true) {
      long number = createNumber(candidate++);
      WalletId wallet = WalletId.of(restore.selectHomeShard(number, command.homeShard()), number);
      if (!isAssigned(wallet) && !hasMark(Table.EXCLUDED_ID, wallet)) {
        return wallet;
      }
    }
  }

  private long createNumber(long candidate) {
    return ((long) shard << HASH_BITS) | (candidate & ((1L << HASH_BITS) - 1));
  }

  private void putNewProfile(WalletId wallet, RegisterWallet command) {
    boolean hasCommittedFraud = restore.isRestored() && wallets.hasStatusCause(wallet);
    wallets.putProfile(
        wallet,
        new WalletProfile(
            command.externalReference(),
            command.displayName(),
            command.publicKey(),
            0,
            hasCommittedFraud ? WalletStatus.BLOCKED : WalletStatus.ACTIVE));
    walletCount++;
    events.recordRegistration(wallet, command.externalReference());
    if (hasCommittedFraud) {
      events.recordStatusChange(wallet, wallets.getStatusCause(wallet));
    }
  }

  private static long hash(byte[] bytes) {
    return ByteBuffer.wrap(Sha256.computeDigest(bytes)).getLong(Long.BYTES);
  }
}
