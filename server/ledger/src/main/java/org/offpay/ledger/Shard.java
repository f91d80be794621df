package org.offpay.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.EnrolKey;
import org.offpay.ledger.api.command.EpochCommand;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.command.HoldRefund;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.PutDocumentOnce;
import org.offpay.ledger.api.command.RecordDecline;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RegisterFormerWallet;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.ReplaceKeyByReference;
import org.offpay.ledger.api.command.ResolveWalletReference;
import org.offpay.ledger.api.command.ResumeFeedConsumer;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.query.CheckClaim;
import org.offpay.ledger.api.query.CheckHasDeposits;
import org.offpay.ledger.api.query.CheckRegistration;
import org.offpay.ledger.api.query.CheckRevokedKey;
import org.offpay.ledger.api.query.FindDevice;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListDeclines;
import org.offpay.ledger.api.query.ListDevices;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadConfirmedTime;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledger.api.query.ReadFormerKey;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadStatusCause;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ReadWalletSettings;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** Assembles the parts of a shard's state, and applies log entries to them. Not thread-safe. */
final class Shard {
  final ShardFormat format;
  final Wallets wallets;
  final SettingsRows settings;
  private final WalletLimits limits;
  final Devices devices;
  final Feed feed;
  final Transfers transfers;
  final Allowances allowances;
  final DeniedAllowances deniedAllowances;
  final Settlement settlement;
  final Registrations registrations;
  final RestoreState restore;
  final ClaimRows claims;
  final RequestHandlers handlers = new RequestHandlers();

  final int number;
  private final RowStore rows;
  final ShardClock clock;
  final WalletRequests requests;
  final Expiry expiry;
  private final WalletKeys keys;
  final ResidentState resident;
  private final FraudEvidence evidence;
  private final ExternalTransactions transactions;
  final Reimbursements reimbursements;
  final OpenWrites openWrites;
  private long snapshotEpoch;

  Shard(ShardRow stored, RowStore rows, Archive archive, ResidentState resident) {
    this.rows = rows;
    this.resident = resident;
    number = stored.shard();
    format = new ShardFormat(rows);
    snapshotEpoch = stored.snapshotEpoch();
    clock = new ShardClock(stored, rows);
    expiry = new Expiry(rows, clock);
    restore = new RestoreState(rows);
    wallets = new Wallets(rows, resident.accounts, format, restore);

    clock.holdExpiryUntil(restore.getPoint().graceEndMillis());
    openWrites = new OpenWrites(rows, format, clock, restore);
    settings = new SettingsRows(rows, resident.accounts);
    limits = new WalletLimits(rows, clock, settings, openWrites, this::readFunds);
    requests = new WalletRequests(rows, clock, wallets, resident.accounts);
    feed = new Feed(rows, format, archive, stored.feed());
    AccountEvents events = new AccountEvents(rows, format, clock, feed);
    events.addHandlers(handlers);
    wallets.setStatusListener(events::recordStatusChange);
    registrations =
        new Registrations(number, rows, format, wallets, restore, events, stored.walletCount());
    devices = new Devices(rows, wallets, events);
    keys = new WalletKeys(rows, format, clock, wallets, requests, devices, openWrites, events);
    transfers = new Transfers(number, format, clock, wallets, stored.transfers());
    LiveAllowances live = resident.allowances;
    allowances = new Allowances(rows, clock, wallets, feed, live, restore, limits);
    deniedAllowances = new DeniedAllowances(rows, format, clock, wallets, live, allowances);
    wallets.setProfileListener(deniedAllowances::onProfileChange);
    evidence = new FraudEvidence(rows, format, clock, wallets, allowances, events);
    PaymentCounts counts = new PaymentCounts(rows, format);
    settlement =
        new Settlement(
            format,
            clock,
            wallets,
            live,
            allowances,
            transfers,
            feed,
            evidence,
            counts,
            limits,
            stored.paymentCount());
    handlers.add(ReadPaymentCounts.class, query -> counts.readCounts(settlement.getPaymentCount()));
    reimbursements = new Reimbursements(rows, clock, wallets, transfers, feed, openWrites);
    transactions =
        new ExternalTransactions(
            rows, format, clock, wallets, registrations, feed, openWrites, limits);
    new Amendments(rows, clock, wallets, settings, limits, restore, transactions, events)
        .addHandlers(handlers);
    handlers.add(
        EraseWallet.class,
        new Erasures(rows, clock, wallets, settings, registrations, feed, events, this::readFunds)
            ::eraseWallet);
    claims = new ClaimRows(rows);
    addWalletHandlers();
    addKeyHandlers();
    addReimbursementHandlers();
    addBankHandlers();
    addRecoveryHandlers();
    addClusterHandlers();
  }

  /** Expiry advances after the payments, so an entry never expires what it delivers. */
  EntryResult apply(LogEntry entry) {
    cutIfEpochAdvances(entry);
    format.advanceTo(entry.formatVersion());
    long previousMillis = clock.getTimeMillis();
    clock.advanceTo(entry, format.getVersion());
    feed.recordTimeChange(previousMillis, clock.getTimeMillis());
    List<Reply> replies = new ArrayList<>(entry.commands().size());
    for (Command<?> command : entry.commands()) {
      if (!format.isAtLeast(command.getRequiredFormat())) {
        throw new IllegalStateException(
            command.getClass().getSimpleName()
                + " is not valid in log entry format "
                + entry.formatVersion());
      }
      replies.add(
          command instanceof Attributed<?> attributed
              ? applyAttributed(attributed)
              : handlers.handle(command));
    }
    long[] decisions = settlement.decideAll(entry.payments());
    if (!entry.holdsExpiry()) {
      clock.advanceExpiryTo(Long.MAX_VALUE);
    }
    if (format.isAtLeast(EntryFormat.V6)) {
      expiry.advance(entry.leaderElapsedMillis());
    }
    allowances.runMaintenanceStep();
    deniedAllowances.runMaintenanceStep();
    feed.truncate();
    resident.flushExcess();
    return new EntryResult(replies, decisions);
  }

  private Reply applyAttributed(Attributed<?> attributed) {
    feed.setAttribution(attributed.attribution());
    Reply reply =
        attributed
            .decodeCommand()
            .map(handlers::handle)
            .orElseGet(
                () ->
                    new Reply.Refusal(
                        RefusalCode.INVALID_ARGUMENT, "encoded_command is malformed"));
    feed.setAttribution(null);
    return reply;
  }

  /** Writes the state that lives in memory to the rows. */
  void flush() {
    resident.flushOldest(Integer.MAX_VALUE);
    clock.flush(rows);
    feed.getTotals().flush();
    if (format.isAtLeast(EntryFormat.V6)) {
      expiry.flush(rows);
    }
    new ShardRow(
            number,
            clock.getTimeMillis(),
            clock.getExpiryTimeMillis(),
            snapshotEpoch,
            registrations.getWalletCount(),
            settlement.getPaymentCount(),
            feed.getState(),
            transfers.getState())
        .write(rows);
  }

  void skipSnapshotEpochs(long minEpoch) {
    snapshotEpoch = Math.max(snapshotEpoch, minEpoch);
  }

  /** Returns the shard count of lost registrations, for as long as they may be repeated. */
  Optional<Integer> findHomeShardCount() {
    return openWrites.isRecovering()
        ? Optional.ofNullable(Rows.read(rows, Table.HOME_SHARD_COUNT.createKey(), Integer.class))
        : Optional.empty();
  }

  /** Returns whether a lost wallet may have had an id under another than that shard count. */
  boolean hasAmbiguousWalletIds() {
    return openWrites.isRecovering() && rows.get(Table.AMBIGUOUS_WALLET_IDS.createKey()) != null;
  }

  /** A restore by release 0.6.0 has stored no home shard count. */
  private Done raiseShardCount(SetShardCount command) {
    if (format.isAtLeast(EntryFormat.V5)
        && openWrites.isRecovering()
        && findHomeShardCount().isEmpty()) {
      rows.put(Table.HOME_SHARD_COUNT.createKey(), Cbor.encode(transfers.getShardCount()));
    }
    return transfers.raiseShardCount(command.shardCount());
  }

  private RegisterWallet selectHomeShard(RegisterWallet command) {
    return findHomeShardCount().map(command::withShardCount).orElse(command);
  }

  /** The restore may have lost the consumer's registration along with events that it has read. */
  private void suspendIfRecovering(String consumer) {
    if (number == 0 && format.isAtLeast(EntryFormat.V5) && openWrites.isRecovering()) {
      new SuspendedConsumers(rows).suspendConsumer(consumer, restore.getFirstRecoveryFloor());
    }
  }

  ShardState getState() {
    Feed.State feedState = feed.getState();
    return new ShardState(
        number,
        transfers.getShardCount(),
        snapshotEpoch,
        clock.getTimeMillis(),
        clock.getExpiryTimeMillis(),
        feed.getPositions().toCursor(feedState.startPosition()),
        feed.getPositions().toCursor(feedState.endPosition()),
        settlement.getPaymentCount(),
        transfers.getCreditCount(),
        resident.allowances.getCount(),
        transfers.getOutboxAgeMillis());
  }

  @Nullable ApplyTransfer getNextTransfer(int destinationShard) {
    TransferBatch batch = transfers.getOldestSealed(destinationShard);
    return batch == null ? null : new ApplyTransfer(number, snapshotEpoch, batch);
  }

  private void cutIfEpochAdvances(LogEntry entry) {
    long maxEpoch =
        Math.max(format.getVersion(), entry.formatVersion()) >= EntryFormat.V5
            ? CutSnapshot.MAX_EPOCH
            : Long.MAX_VALUE;
    if (snapshotEpoch > maxEpoch) {
      snapshotEpoch = 0;
    }
    long previousEpoch = snapshotEpoch;
    for (Command<?> command : entry.commands()) {
      // The proposing node checks the limit too, but by its own clock, which may be far ahead.
      boolean exceedsLimit =
          maxEpoch == CutSnapshot.MAX_EPOCH
              && (command instanceof CutSnapshot || command instanceof TransferFunds)
              && !new CutSnapshot(((EpochCommand<?>) command).epoch())
                  .isWithinLimit(clock.getTimeMillis());
      if (command instanceof EpochCommand<?> marked
          && marked.epoch() <= maxEpoch
          && !exceedsLimit) {
        snapshotEpoch = Math.max(snapshotEpoch, marked.epoch());
      }
    }
    if (snapshotEpoch > previousEpoch) {
      flush();
      rows.cut(snapshotEpoch);
    }
  }

  private WalletState readWallet(ReadWallet query) {
    WalletId wallet = query.wallet();
    WalletProfile profile = wallets.getProfile(wallet);
    long ownCredits =
        transfers.readPendingCredits(wallet).credits().stream()
            .mapToLong(PendingCredits.Credit::amount)
            .sum();
    return new WalletState(
        profile,
        wallets.getAccount(wallet).balance() + ownCredits,
        allowances.getEscrow(wallet),
        requests.getLatestSequence(wallet),
        transfers.getAppliedSequences(),
        clock.getTimeMillis());
  }

  /** Returns the balance plus the escrow, without credits in transit from other shards. */
  private long readFunds(WalletId wallet) {
    WalletState state = readWallet(new ReadWallet(wallet));
    return state.homeBalance() + state.escrow();
  }

  private ReadWalletSettings.Result readSettings(ReadWalletSettings query) {
    wallets.getStanding(query.wallet());
    SettingsRows.Row row = settings.readRow(query.wallet());
    SettingsRows.Erasure erasure = row.erasure();
    return new ReadWalletSettings.Result(
        limits.getProfile(query.wallet()).name(),
        row.restrictions().isSalesBlocked(),
        row.times().closureMillis(),
        erasure == null ? 0 : erasure.timeMillis(),
        erasure != null && feed.getState().startPosition() < erasure.archiveIndex());
  }

  private void addWalletHandlers() {
    handlers.add(
        IssueAllowance.class,
        command ->
            requests.applyOnce(
                command, () -> allowances.issue(command.wallet(), command.parameters())));
    handlers.add(
        IssueCappedAllowance.class,
        command ->
            requests.applyOnce(command.issue(), () -> allowances.issueWithinCap(command, format)));
    handlers.add(
        RecordRefusal.OfAllowance.class,
        command -> requests.refuse(command, command.wallet(), command.authorization()));
    handlers.add(ReadWallet.class, this::readWallet);
    handlers.add(ReadPendingCredits.class, query -> transfers.readPendingCredits(query.wallet()));
    handlers.add(ListPendingCredits.class, transfers::listPendingCredits);
    handlers.add(ListAllowances.class, allowances::list);
    new SyncStates(format, clock, wallets, settings, devices, allowances, transfers)
        .addHandlers(handlers);
  }

  private void addKeyHandlers() {
    handlers.add(ReplaceKey.class, command -> keys.decideReplacement(command, command));
    handlers.add(
        ReplaceKeyByReference.class,
        command -> keys.decideReplacement(command.replacement(), command));
    handlers.add(ReadFormerKey.class, keys::readFormerKey);
    handlers.add(
        CheckRevokedKey.class, query -> keys.hasLostRefundRight(query.wallet(), query.publicKey()));
    handlers.add(EnrolKey.class, keys::enrolKey);
    handlers.add(
        AddDevice.class,
        command -> {
          settings.requireNotErased(command.wallet());
          return keys.addDevice(command);
        });
    handlers.add(RevokeDevice.class, keys::revokeDevice);
    handlers.add(FindDevice.class, devices::find);
    handlers.add(ListDevices.class, devices::list);
  }

  private void addReimbursementHandlers() {
    RefundAnswers refunds =
        new RefundAnswers(rows, format, clock, devices, keys, reimbursements, openWrites, restore);
    handlers.add(
        Refund.class,
        command -> {
          keys.adoptRepeatedRefund(command.wallet(), command.authorization());
          return requests.applyOnce(command, () -> reimbursements.refund(command));
        });
    handlers.add(
        RecordRefusal.OfRefund.class,
        command -> {
          keys.adoptRepeatedRefund(command.wallet(), command.authorization());
          return requests.refuse(command, command.wallet(), command.authorization());
        });
    handlers.add(RefundById.class, refunds::refund);
    handlers.add(HoldRefund.class, refunds::holdRefund);
    Declines declines = new Declines(rows, wallets, devices);
    handlers.add(RecordDecline.class, declines::recordDecline);
    handlers.add(ListDeclines.class, declines::listDeclines);
    handlers.add(RecordRefusal.OfRefundById.class, command -> refunds.refuse(command, false));
    handlers.add(
        RecordRefusal.OfRepeatedRefund.class, command -> refunds.refuse(command.attempt(), true));
    handlers.add(Compensate.class, command -> reimbursements.compensate(command, ""));
    handlers.add(
        CompensateClaim.class,
        claim -> reimbursements.compensate(claim.payout(), claim.reference()));
    handlers.add(RecordRefusal.OfClaim.class, reimbursements::refuseClaim);
    handlers.add(CheckClaim.class, reimbursements::checkClaim);
  }

  private void addBankHandlers() {
    handlers.add(
        RegisterWallet.class,
        command ->
            registrations.register(
                selectHomeShard(command),
                transfers.getShardCount(),
                null,
                hasAmbiguousWalletIds()));
    handlers.add(
        RegisterFormerWallet.class,
        command ->
            registrations.register(
                selectHomeShard(command.registration()),
                transfers.getShardCount(),
                command.formerWallet(),
                false));
    handlers.add(
        CheckRegistration.class,
        query ->
            registrations.checkRegistration(
                selectHomeShard(query.registration()),
                transfers.getShardCount(),
                query.formerWallet(),
                hasAmbiguousWalletIds()));
    handlers.add(CreateWallet.class, registrations::create);
    registrations.addHandlers(handlers);
    handlers.add(FindRegistration.class, registrations::find);
    handlers.add(
        ResolveWalletReference.class, command -> registrations.resolve(command, openWrites));
    handlers.add(RecordRefusal.OfTransaction.class, transactions::refuse);
    transactions.addHandlers(handlers);
    handlers.add(ReadWalletSettings.class, this::readSettings);
    new StatusChanges(rows, format, clock, wallets, restore, openWrites, transactions)
        .addHandlers(handlers);
    new BankTransfers(rows, clock, wallets, feed, transactions, reimbursements)
        .addHandlers(handlers);
    handlers.add(
        ReadRecipient.class,
        query ->
            new ReadRecipient.Result(
                query.wallet(),
                wallets.getProfile(query.wallet()).externalReference(),
                snapshotEpoch,
                limits.computeMaxCredit(query.wallet()),
                limits.isClosedForCredits(query.wallet())));
    handlers.add(FindExternalTransaction.class, transactions::find);
    handlers.add(
        CheckHasDeposits.class, query -> rows.get(Table.DEPOSIT_TOTAL.createKey()) != null);
    handlers.add(ListEvidence.class, evidence::list);
    handlers.add(ReadStatusCause.class, query -> wallets.getStatusCause(query.wallet()));

    feed.addHandlers(handlers, this::suspendIfRecovering);
  }

  private void addRecoveryHandlers() {
    LostAllowanceClaims lostClaims = new LostAllowanceClaims(claims, clock, wallets, evidence);
    ClaimFiling filing =
        new ClaimFiling(
            number,
            claims,
            clock,
            wallets,
            keys,
            allowances,
            restore,
            settlement,
            lostClaims,
            openWrites);
    new RestoreClaims(
            claims,
            filing,
            format,
            clock,
            wallets,
            restore,
            transactions,
            reimbursements,
            openWrites)
        .addHandlers(handlers);
    openWrites.addHandlers(handlers);
    SuspendedConsumers suspended = new SuspendedConsumers(rows);
    handlers.add(ResumeFeedConsumer.class, command -> suspended.resumeConsumer(command.consumer()));
    handlers.add(
        ReadRestoreStatus.class,
        query ->
            new ReadRestoreStatus.Result(
                restore.getPoint().serialFloor(),
                openWrites.isRecovering(),
                restore.getPoint().getRecoveryEndMillis(),
                openWrites.isRecovering() ? restore.getPoint().getRestoredAtMillis() : 0,
                suspended.listConsumers()));
  }

  private void addClusterHandlers() {
    Documents documents = new Documents(rows);
    handlers.add(PutDocument.class, documents::put);
    handlers.add(PutDocumentOnce.class, documents::putOnce);
    handlers.add(ReadEntryFormat.class, query -> format.getVersion());
    handlers.add(GetDocument.class, documents::get);
    handlers.add(SetShardCount.class, this::raiseShardCount);
    handlers.add(ReadConfirmedTime.class, query -> clock.getConfirmedTimeMillis());
    handlers.add(AdvanceClock.class, command -> new Done());
    handlers.add(
        SetExpiryMargin.class,
        command -> {
          if (command.policyVersion() > expiry.getState().policyVersion()) {
            limits.replaceControls(command.controls());
          }
          return expiry.setMargin(command);
        });
    handlers.add(ControlExpiry.class, expiry::applyControl);
    handlers.add(ReadExpiry.class, query -> expiry.getState());
    LegacyExpiryHold expiryHold = new LegacyExpiryHold(rows, clock);
    handlers.add(AdvanceExpiry.class, expiryHold::advanceExpiry);
    handlers.add(SetSilentGateways.class, expiryHold::setSilentGateways);
    handlers.add(ReadShard.class, query -> getState());
    handlers.add(CutSnapshot.class, command -> new Done());
    handlers.add(SealOutbox.class, command -> transfers.seal(command.destinationShard()));
    handlers.add(
        ApplyTransfer.class,
        command ->
            new AcknowledgeTransfer(
                number,
                transfers.applyBatch(command.sourceShard(), command.batch()),
                snapshotEpoch));
    handlers.add(AcknowledgeTransfer.class, transfers::acknowledge);
  }
}
