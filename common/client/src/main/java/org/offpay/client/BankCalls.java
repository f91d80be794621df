package org.offpay.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.BankEndpoints;
import org.offpay.api.Endpoint;
import org.offpay.api.Parameter;
import org.offpay.api.approval.ApprovalDecision;
import org.offpay.api.approval.ApprovalDecisionBatch;
import org.offpay.api.approval.ApprovalOutcome;
import org.offpay.api.approval.ApprovalPage;
import org.offpay.api.approval.ApprovalResults;
import org.offpay.api.bank.AmendmentBatch;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.AmendmentResults;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.ClosureRequest;
import org.offpay.api.bank.DepositBatch;
import org.offpay.api.bank.DepositResults;
import org.offpay.api.bank.DevicePage;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.DeviceRevocation;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.bank.EnrolmentCodeBatch;
import org.offpay.api.bank.EnrolmentCodeRequest;
import org.offpay.api.bank.EnrolmentCodeResults;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupBatch;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.LookupResults;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.RegistrationBatch;
import org.offpay.api.bank.RegistrationResults;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.bank.TransferRequestBatch;
import org.offpay.api.bank.TransferResults;
import org.offpay.api.bank.WalletClosure;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.bank.WalletSettings;
import org.offpay.api.bank.WithdrawalBatch;
import org.offpay.api.bank.WithdrawalResults;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimPage;
import org.offpay.api.claim.ClaimPayout;
import org.offpay.api.claim.OpenWriteDecision;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.api.claim.OpenWritePage;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.BusinessDayList;
import org.offpay.api.day.DayClosing;
import org.offpay.api.day.TotalsPage;
import org.offpay.api.fraud.Compensation;
import org.offpay.api.fraud.CompensationRequest;
import org.offpay.api.fraud.FraudProofPage;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.fraud.RejectedPaymentPage;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.CursorCommit;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.FeedConsumers;
import org.offpay.api.history.FeedSettings;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.LatestAudits;
import org.offpay.api.snapshot.ReplicaDigests;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/**
 * The calls of the bank listener. {@link BankEndpoints} describes each and the role that it needs.
 */
public final class BankCalls {
  private BankCalls() {}

  public static ApiCall<RegisteredWallet> registerWallet(Registration registration) {
    return CallBuilder.of(BankEndpoints.REGISTER_WALLET).build(registration);
  }

  public static ApiCall<List<BatchItem<RegisteredWallet>>> registerWallets(
      List<Registration> registrations) {
    return CallBuilder.of(BankEndpoints.REGISTER_WALLETS)
        .build(new RegistrationBatch(registrations))
        .map(RegistrationResults::items);
  }

  public static ApiCall<WalletDetails> findWallet(
      String externalReference, Consistency consistency) {
    return CallBuilder.of(BankEndpoints.FIND_WALLET)
        .with(Parameter.EXTERNAL_REFERENCE, externalReference)
        .with(Parameter.CONSISTENCY, consistency)
        .build();
  }

  public static ApiCall<WalletDetails> getWallet(WalletId wallet, Consistency consistency) {
    return startCall(BankEndpoints.GET_WALLET, wallet)
        .with(Parameter.CONSISTENCY, consistency)
        .build();
  }

  /** Creates a code that is valid for {@code lifetimeMillis}, or for a day if that is null. */
  public static ApiCall<EnrolmentCode> createEnrolmentCode(
      WalletId wallet, @Nullable Long lifetimeMillis) {
    return createEnrolmentCode(wallet, lifetimeMillis, null);
  }

  /** Creates a code for an added device, or for the primary key if {@code deviceName} is null. */
  public static ApiCall<EnrolmentCode> createEnrolmentCode(
      WalletId wallet, @Nullable Long lifetimeMillis, @Nullable String deviceName) {
    return startCall(BankEndpoints.CREATE_ENROLMENT_CODE, wallet)
        .build(new EnrolmentCodeRequest(lifetimeMillis, deviceName));
  }

  public static ApiCall<List<BatchItem<EnrolmentCode>>> createEnrolmentCodes(
      List<String> walletReferences, @Nullable Long lifetimeMillis) {
    return CallBuilder.of(BankEndpoints.CREATE_ENROLMENT_CODES)
        .build(new EnrolmentCodeBatch(walletReferences, lifetimeMillis))
        .map(EnrolmentCodeResults::items);
  }

  public static ApiCall<WalletDevice> addDevice(WalletId wallet, DeviceRegistration device) {
    return startCall(BankEndpoints.ADD_DEVICE, wallet).build(device);
  }

  public static ApiCall<WalletDevice> revokeDevice(WalletId wallet, String name) {
    return startCall(BankEndpoints.REVOKE_DEVICE, wallet).build(new DeviceRevocation(name));
  }

  public static ApiCall<DevicePage> listDevices(WalletId wallet, @Nullable String fromName) {
    return startCall(BankEndpoints.LIST_DEVICES, wallet)
        .with(Parameter.FROM_NAME, fromName)
        .build();
  }

  public static ApiCall<Transaction> changeStatus(WalletId wallet, StatusChange change) {
    return startCall(BankEndpoints.CHANGE_STATUS, wallet).build(change);
  }

  public static ApiCall<Transaction> amendWallet(AmendmentRequest amendment) {
    return CallBuilder.of(BankEndpoints.AMEND_WALLET).build(amendment);
  }

  public static ApiCall<List<BatchItem<Transaction>>> amendWallets(
      List<AmendmentRequest> amendments) {
    return CallBuilder.of(BankEndpoints.AMEND_WALLETS)
        .build(new AmendmentBatch(amendments))
        .map(AmendmentResults::items);
  }

  public static ApiCall<Transaction> changeSalesBlock(WalletId wallet, SalesBlockChange change) {
    return startCall(BankEndpoints.CHANGE_SALES_BLOCK, wallet).build(change);
  }

  public static ApiCall<WalletSettings> getWalletSettings(WalletId wallet) {
    return startCall(BankEndpoints.GET_WALLET_SETTINGS, wallet).build();
  }

  public static ApiCall<WalletClosure> closeWallet(WalletId wallet, ClosureRequest request) {
    return startCall(BankEndpoints.CLOSE_WALLET, wallet).build(request);
  }

  public static ApiCall<WalletSettings> eraseWallet(WalletId wallet) {
    return startCall(BankEndpoints.ERASE_WALLET, wallet).build();
  }

  public static ApiCall<ApprovalPage> listApprovals(@Nullable String fromId) {
    return CallBuilder.of(BankEndpoints.LIST_APPROVALS).with(Parameter.FROM_ID, fromId).build();
  }

  public static ApiCall<List<BatchItem<ApprovalOutcome>>> decideApprovals(
      List<ApprovalDecision> decisions) {
    return CallBuilder.of(BankEndpoints.DECIDE_APPROVALS)
        .build(new ApprovalDecisionBatch(decisions))
        .map(ApprovalResults::items);
  }

  public static ApiCall<WalletDetails> replaceKey(WalletId wallet, KeyReplacement replacement) {
    return startCall(BankEndpoints.REPLACE_KEY, wallet).build(replacement);
  }

  public static ApiCall<Transaction> depositFunds(TransactionRequest request) {
    return CallBuilder.of(BankEndpoints.DEPOSIT).build(request);
  }

  public static ApiCall<List<BatchItem<Transaction>>> depositBatch(
      List<TransactionRequest> deposits) {
    return CallBuilder.of(BankEndpoints.DEPOSIT_BATCH)
        .build(new DepositBatch(deposits))
        .map(DepositResults::items);
  }

  public static ApiCall<List<BatchItem<LookupResult>>> lookUpBatch(List<Lookup> lookups) {
    return CallBuilder.of(BankEndpoints.LOOKUP_BATCH)
        .build(new LookupBatch(lookups))
        .map(LookupResults::items);
  }

  public static ApiCall<Transaction> withdrawFunds(TransactionRequest request) {
    return CallBuilder.of(BankEndpoints.WITHDRAW).build(request);
  }

  public static ApiCall<List<BatchItem<Transaction>>> withdrawBatch(
      List<TransactionRequest> withdrawals) {
    return CallBuilder.of(BankEndpoints.WITHDRAW_BATCH)
        .build(new WithdrawalBatch(withdrawals))
        .map(WithdrawalResults::items);
  }

  public static ApiCall<Transaction> transferFunds(TransferRequest request) {
    return CallBuilder.of(BankEndpoints.TRANSFER).build(request);
  }

  public static ApiCall<List<BatchItem<Transaction>>> transferBatch(
      List<TransferRequest> transfers) {
    return CallBuilder.of(BankEndpoints.TRANSFER_BATCH)
        .build(new TransferRequestBatch(transfers))
        .map(TransferResults::items);
  }

  public static ApiCall<Transaction> chargeBack(ChargebackRequest request) {
    return CallBuilder.of(BankEndpoints.CHARGE_BACK).build(request);
  }

  public static ApiCall<Transaction> findTransaction(WalletId wallet, String externalReference) {
    return startCall(BankEndpoints.FIND_TRANSACTION, wallet)
        .with(Parameter.EXTERNAL_REFERENCE, externalReference)
        .build();
  }

  public static ApiCall<AllowancePage> listAllowances(WalletId wallet, long fromSerial) {
    return startCall(BankEndpoints.LIST_ALLOWANCES, wallet)
        .with(Parameter.FROM_SERIAL, fromSerial)
        .build();
  }

  public static ApiCall<PaymentDetails> getPayment(WalletId payer, long serial) {
    return startCall(BankEndpoints.GET_PAYMENT, payer).with(Parameter.SERIAL, serial).build();
  }

  public static ApiCall<StatementPage> getStatement(
      WalletId wallet, @Nullable Cursor cursor, @Nullable Cursor until, int limit) {
    return getStatement(wallet, StatementQuery.of(cursor, limit).withUntil(until));
  }

  public static ApiCall<StatementPage> getStatement(WalletId wallet, StatementQuery query) {
    return startCall(BankEndpoints.GET_STATEMENT, wallet).withStatementQuery(query).build();
  }

  public static ApiCall<VersionedPolicy> getPolicy() {
    return CallBuilder.of(BankEndpoints.GET_POLICY).build();
  }

  /** Reads one gateway's copy of the policy, which needs no shard and may be stale. */
  public static ApiCall<VersionedPolicy> getCachedPolicy() {
    return CallBuilder.of(BankEndpoints.GET_POLICY).with(Parameter.CACHED, true).build();
  }

  public static ApiCall<VersionedPolicy> updatePolicy(long expectedVersion, Policy policy) {
    return updatePolicy(new VersionedPolicy(expectedVersion, policy));
  }

  public static ApiCall<VersionedPolicy> updatePolicy(VersionedPolicy update) {
    return CallBuilder.of(BankEndpoints.UPDATE_POLICY).build(update);
  }

  public static ApiCall<Snapshot> takeSnapshot() {
    return CallBuilder.of(BankEndpoints.TAKE_SNAPSHOT).build();
  }

  public static ApiCall<SnapshotPage> exportSnapshot(
      long epoch, @Nullable WalletId fromWallet, int limit) {
    return CallBuilder.of(BankEndpoints.EXPORT_SNAPSHOT)
        .with(Parameter.EPOCH, epoch)
        .with(Parameter.FROM_WALLET, fromWallet)
        .with(Parameter.LIMIT, (long) limit)
        .build();
  }

  public static ApiCall<ReplicaDigests> getReplicaDigests(long epoch) {
    return CallBuilder.of(BankEndpoints.GET_REPLICA_DIGESTS).with(Parameter.EPOCH, epoch).build();
  }

  public static ApiCall<LatestAudits> recordAudit(AuditResult result) {
    return CallBuilder.of(BankEndpoints.RECORD_AUDIT).build(result);
  }

  public static ApiCall<EventPage> readFeed(
      @Nullable Cursor cursor, @Nullable Cursor until, int limit) {
    return CallBuilder.of(BankEndpoints.READ_FEED).withPage(cursor, until, limit).build();
  }

  /** As {@link #readFeed}, with the external references of each event's wallets. */
  public static ApiCall<EventPage> readFeedWithReferences(
      @Nullable Cursor cursor, @Nullable Cursor until, int limit) {
    return CallBuilder.of(BankEndpoints.READ_FEED)
        .withPage(cursor, until, limit)
        .with(Parameter.REFERENCES, true)
        .build();
  }

  public static ApiCall<TotalsPage> sumFeed(
      @Nullable Cursor cursor, @Nullable Cursor until, @Nullable WalletId feeWallet) {
    return CallBuilder.of(BankEndpoints.SUM_FEED)
        .with(Parameter.CURSOR, cursor)
        .with(Parameter.UNTIL, until)
        .with(Parameter.FEE_WALLET, feeWallet)
        .build();
  }

  /** Uses only the cursors and the times of {@code range}. */
  public static ApiCall<TotalsPage> sumWallet(
      WalletId wallet, StatementQuery range, @Nullable WalletId feeWallet) {
    return startCall(BankEndpoints.SUM_WALLET, wallet)
        .with(Parameter.CURSOR, range.cursor())
        .with(Parameter.UNTIL, range.until())
        .with(Parameter.FROM_MILLIS, range.fromMillis())
        .with(Parameter.TO_MILLIS, range.toMillis())
        .with(Parameter.FEE_WALLET, feeWallet)
        .build();
  }

  public static ApiCall<BusinessDay> closeDay(DayClosing closing) {
    return CallBuilder.of(BankEndpoints.CLOSE_DAY).build(closing);
  }

  public static ApiCall<BusinessDayList> confirmRepeatedPayouts() {
    return CallBuilder.of(BankEndpoints.CONFIRM_REPEATED_PAYOUTS).build();
  }

  public static ApiCall<BusinessDayList> listDays() {
    return CallBuilder.of(BankEndpoints.LIST_DAYS).build();
  }

  public static ApiCall<EventPage> listAccountEvents(
      WalletId wallet, @Nullable Cursor cursor, int limit) {
    return startCall(BankEndpoints.LIST_ACCOUNT_EVENTS, wallet)
        .withPage(cursor, null, limit)
        .build();
  }

  public static ApiCall<FeedSettings> getFeedSettings() {
    return CallBuilder.of(BankEndpoints.GET_FEED_SETTINGS).build();
  }

  public static ApiCall<FeedSettings> setFeedSettings(FeedSettings settings) {
    return CallBuilder.of(BankEndpoints.SET_FEED_SETTINGS).build(settings);
  }

  public static ApiCall<FeedConsumers> listConsumers() {
    return CallBuilder.of(BankEndpoints.LIST_CONSUMERS).build();
  }

  /** Advances a consumer's cursor; with a null {@code cursor}, only registers the consumer. */
  public static ApiCall<FeedConsumers> commitCursor(String consumer, @Nullable Cursor cursor) {
    return CallBuilder.of(BankEndpoints.COMMIT_CURSOR)
        .with(Parameter.CONSUMER, Parameter.CONSUMER.parseValue(consumer))
        .build(new CursorCommit(cursor));
  }

  public static ApiCall<FeedConsumers> removeConsumer(String consumer) {
    return CallBuilder.of(BankEndpoints.REMOVE_CONSUMER)
        .with(Parameter.CONSUMER, Parameter.CONSUMER.parseValue(consumer))
        .build();
  }

  public static ApiCall<FraudProofPage> listFraudProofs(
      @Nullable WalletId fromWallet, long fromSerial) {
    return listFraudProofs(fromWallet, fromSerial, null);
  }

  /** With {@code otherPayments} false, the proofs name the rejected payments but do not verify. */
  public static ApiCall<FraudProofPage> listFraudProofs(
      @Nullable WalletId fromWallet, long fromSerial, @Nullable Boolean otherPayments) {
    return CallBuilder.of(BankEndpoints.LIST_FRAUD_PROOFS)
        .with(Parameter.OTHER_PAYMENTS, otherPayments)
        .with(Parameter.FROM_WALLET, fromWallet)
        .with(Parameter.FROM_SERIAL, fromSerial)
        .build();
  }

  public static ApiCall<RejectedPaymentPage> listRejectedPayments(
      WalletId wallet,
      PaymentRole role,
      @Nullable WalletId fromWallet,
      long fromSerial,
      Consistency consistency) {
    return startCall(BankEndpoints.LIST_REJECTED_PAYMENTS, wallet)
        .with(Parameter.ROLE, role)
        .with(Parameter.FROM_WALLET, fromWallet)
        .with(Parameter.FROM_SERIAL, fromSerial)
        .with(Parameter.CONSISTENCY, consistency)
        .build();
  }

  public static ApiCall<ClaimPage> listClaims(@Nullable WalletId fromWallet, long fromSerial) {
    return CallBuilder.of(BankEndpoints.LIST_CLAIMS)
        .with(Parameter.FROM_WALLET, fromWallet)
        .with(Parameter.FROM_SERIAL, fromSerial)
        .build();
  }

  public static ApiCall<Claim> payClaim(Claim claim, boolean coverShortfall) {
    return payClaim(claim, coverShortfall, false);
  }

  public static ApiCall<Claim> payClaim(Claim claim, boolean coverShortfall, boolean overrideHold) {
    return CallBuilder.of(BankEndpoints.PAY_CLAIM)
        .build(
            new ClaimPayout(
                claim.payer(),
                claim.serial(),
                claim.paymentId(),
                coverShortfall,
                overrideHold ? true : null));
  }

  public static ApiCall<OpenWritePage> listOpenWrites(@Nullable String fromId) {
    return CallBuilder.of(BankEndpoints.LIST_OPEN_WRITES).with(Parameter.FROM_ID, fromId).build();
  }

  public static ApiCall<OpenWriteDetails> decideOpenWrite(String id, boolean cancel) {
    return CallBuilder.of(BankEndpoints.DECIDE_OPEN_WRITE)
        .build(new OpenWriteDecision(id, cancel, null));
  }

  public static ApiCall<OpenWriteDetails> approveHeldWrite(String id) {
    return CallBuilder.of(BankEndpoints.DECIDE_OPEN_WRITE)
        .build(new OpenWriteDecision(id, false, true));
  }

  public static ApiCall<Compensation> compensatePayee(SignedPayment rejectedPayment) {
    return compensatePayee(rejectedPayment, null);
  }

  /** A refusal is final for one {@code claimReference}; a payment is compensated once under any. */
  public static ApiCall<Compensation> compensatePayee(
      SignedPayment rejectedPayment, @Nullable String claimReference) {
    return compensatePayee(rejectedPayment, claimReference, null);
  }

  public static ApiCall<Compensation> compensatePayee(
      SignedPayment rejectedPayment, @Nullable String claimReference, @Nullable Long maxAmount) {
    return CallBuilder.of(BankEndpoints.COMPENSATE)
        .build(new CompensationRequest(rejectedPayment, claimReference, maxAmount));
  }

  private static <Q, R> CallBuilder<Q, R> startCall(Endpoint<Q, R> endpoint, WalletId wallet) {
    return CallBuilder.of(endpoint).with(Parameter.WALLET, wallet);
  }
}
