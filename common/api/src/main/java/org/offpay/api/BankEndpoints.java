package org.offpay.api;

import java.util.List;
import org.offpay.api.approval.ApprovalDecisionBatch;
import org.offpay.api.approval.ApprovalPage;
import org.offpay.api.approval.ApprovalResults;
import org.offpay.api.bank.AmendmentBatch;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.AmendmentResults;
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
import org.offpay.api.bank.LookupBatch;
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
import org.offpay.api.fraud.RejectedPaymentPage;
import org.offpay.api.history.CursorCommit;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.FeedConsumers;
import org.offpay.api.history.FeedSettings;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementPage;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.LatestAudits;
import org.offpay.api.snapshot.ReplicaDigests;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.WalletDevice;

/**
 * The endpoints of the listener for the bank's own systems, which requires a client certificate.
 */
public final class BankEndpoints {
  private static final EndpointTable TABLE = new EndpointTable();

  public static final Endpoint<Registration, RegisteredWallet> REGISTER_WALLET =
      TABLE.addWrite(
          "registerWallet",
          Access.SUPPORT,
          "POST /v1/bank/wallets",
          Registration.class,
          RegisteredWallet.class,
          "Register a wallet");
  public static final Endpoint<RegistrationBatch, RegistrationResults> REGISTER_WALLETS =
      TABLE.addWrite(
          "registerWallets",
          Access.SUPPORT,
          "POST /v1/bank/wallet-batches",
          RegistrationBatch.class,
          RegistrationResults.class,
          "Register up to 10000 wallets, each independently");
  public static final Endpoint<Void, WalletDetails> FIND_WALLET =
      TABLE.addRead(
          "findWallet",
          Access.AUDITOR,
          "/v1/bank/wallets",
          WalletDetails.class,
          "Find a wallet by the reference of its registration",
          Parameter.EXTERNAL_REFERENCE,
          Parameter.CONSISTENCY);
  public static final Endpoint<Void, WalletDetails> GET_WALLET =
      TABLE.addRead(
          "getWallet",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}",
          WalletDetails.class,
          "Read a wallet and its balance",
          Parameter.WALLET,
          Parameter.CONSISTENCY);
  public static final Endpoint<EnrolmentCodeRequest, EnrolmentCode> CREATE_ENROLMENT_CODE =
      TABLE.addWrite(
          "createEnrolmentCode",
          Access.SUPPORT,
          "POST /v1/bank/wallets/{wallet}/enrolment-codes",
          EnrolmentCodeRequest.class,
          EnrolmentCode.class,
          "Create a one-time code that sets the key of a wallet or device that has none",
          Parameter.WALLET);
  public static final Endpoint<EnrolmentCodeBatch, EnrolmentCodeResults> CREATE_ENROLMENT_CODES =
      TABLE.addWrite(
          "createEnrolmentCodes",
          Access.SUPPORT,
          "POST /v1/bank/enrolment-code-batches",
          EnrolmentCodeBatch.class,
          EnrolmentCodeResults.class,
          "Create enrolment codes for up to 10000 wallets, each independently");
  public static final Endpoint<StatusChange, Transaction> CHANGE_STATUS =
      TABLE.addWrite(
          "changeStatus",
          Access.FRAUD,
          "POST /v1/bank/wallets/{wallet}/status-changes",
          StatusChange.class,
          Transaction.class,
          "Freeze, block or activate a wallet",
          Parameter.WALLET);
  public static final Endpoint<KeyReplacement, WalletDetails> REPLACE_KEY =
      TABLE.addWrite(
          "replaceKey",
          Access.SUPPORT,
          "POST /v1/bank/wallets/{wallet}/key-replacements",
          KeyReplacement.class,
          WalletDetails.class,
          "Replace or remove a wallet's key",
          Parameter.WALLET);

  public static final Endpoint<AmendmentRequest, Transaction> AMEND_WALLET =
      TABLE.addWrite(
          "amendWallet",
          Access.SUPPORT,
          "POST /v1/bank/amendments",
          AmendmentRequest.class,
          Transaction.class,
          "Set a wallet's name or limit profile");

  public static final Endpoint<AmendmentBatch, AmendmentResults> AMEND_WALLETS =
      TABLE.addWrite(
          "amendWallets",
          Access.SUPPORT,
          "POST /v1/bank/amendment-batches",
          AmendmentBatch.class,
          AmendmentResults.class,
          "Make up to 10000 amendments, each independently");

  public static final Endpoint<SalesBlockChange, Transaction> CHANGE_SALES_BLOCK =
      TABLE.addWrite(
          "changeSalesBlock",
          Access.FRAUD,
          "POST /v1/bank/wallets/{wallet}/sales-block-changes",
          SalesBlockChange.class,
          Transaction.class,
          "Stop or allow new sales; those already accepted still settle",
          Parameter.WALLET);

  public static final Endpoint<Void, WalletSettings> GET_WALLET_SETTINGS =
      TABLE.addRead(
          "getWalletSettings",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/settings",
          WalletSettings.class,
          "Read a wallet's limit profile, sales block, closure and erasure",
          Parameter.WALLET);

  public static final Endpoint<ClosureRequest, WalletClosure> CLOSE_WALLET =
      TABLE.addWrite(
          "closeWallet",
          Access.FUNDING,
          "POST /v1/bank/wallets/{wallet}/closures",
          ClosureRequest.class,
          WalletClosure.class,
          "Close a wallet, and withdraw its balance once it has no escrow",
          Parameter.WALLET);

  public static final Endpoint<Void, WalletSettings> ERASE_WALLET =
      TABLE.addWrite(
          "eraseWallet",
          Access.SUPPORT,
          "POST /v1/bank/wallets/{wallet}/erasures",
          Void.class,
          WalletSettings.class,
          "Erase the name, reference, devices and free text of a closed, empty wallet",
          Parameter.WALLET);

  public static final Endpoint<DeviceRegistration, WalletDevice> ADD_DEVICE =
      TABLE.addWrite(
          "addDevice",
          Access.SUPPORT,
          "POST /v1/bank/wallets/{wallet}/devices",
          DeviceRegistration.class,
          WalletDevice.class,
          "Add a device that receives payments for the wallet",
          Parameter.WALLET);
  public static final Endpoint<DeviceRevocation, WalletDevice> REVOKE_DEVICE =
      TABLE.addWrite(
          "revokeDevice",
          Access.SUPPORT,
          "POST /v1/bank/wallets/{wallet}/device-revocations",
          DeviceRevocation.class,
          WalletDevice.class,
          "Lock out one device",
          Parameter.WALLET);
  public static final Endpoint<Void, DevicePage> LIST_DEVICES =
      TABLE.addRead(
          "listDevices",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/devices",
          DevicePage.class,
          "List a wallet's devices",
          Parameter.WALLET,
          Parameter.FROM_NAME);
  public static final Endpoint<TransactionRequest, Transaction> DEPOSIT =
      TABLE.addWrite(
          "deposit",
          Access.FUNDING,
          "POST /v1/bank/deposits",
          TransactionRequest.class,
          Transaction.class,
          "Add money to a wallet");
  public static final Endpoint<DepositBatch, DepositResults> DEPOSIT_BATCH =
      TABLE.addWrite(
          "depositBatch",
          Access.FUNDING,
          "POST /v1/bank/deposit-batches",
          DepositBatch.class,
          DepositResults.class,
          "Make up to 10000 deposits, each independently");
  public static final Endpoint<LookupBatch, LookupResults> LOOKUP_BATCH =
      TABLE.addWrite(
          "lookUpBatch",
          Access.AUDITOR,
          "POST /v1/bank/lookup-batches",
          LookupBatch.class,
          LookupResults.class,
          "Read up to 10000 wallets and a transaction of each, changing nothing");
  public static final Endpoint<TransactionRequest, Transaction> WITHDRAW =
      TABLE.addWrite(
          "withdraw",
          Access.FUNDING,
          "POST /v1/bank/withdrawals",
          TransactionRequest.class,
          Transaction.class,
          "Remove money from a wallet's balance");
  public static final Endpoint<WithdrawalBatch, WithdrawalResults> WITHDRAW_BATCH =
      TABLE.addWrite(
          "withdrawBatch",
          Access.FUNDING,
          "POST /v1/bank/withdrawal-batches",
          WithdrawalBatch.class,
          WithdrawalResults.class,
          "Make up to 10000 withdrawals, each independently");
  public static final Endpoint<TransferRequest, Transaction> TRANSFER =
      TABLE.addWrite(
          "transfer",
          Access.FUNDING,
          "POST /v1/bank/transfers",
          TransferRequest.class,
          Transaction.class,
          "Move money from one wallet's balance to another's, atomically");
  public static final Endpoint<TransferRequestBatch, TransferResults> TRANSFER_BATCH =
      TABLE.addWrite(
          "transferBatch",
          Access.FUNDING,
          "POST /v1/bank/transfer-batches",
          TransferRequestBatch.class,
          TransferResults.class,
          "Make up to 10000 transfers, each independently");
  public static final Endpoint<ChargebackRequest, Transaction> CHARGE_BACK =
      TABLE.addWrite(
          "chargeBack",
          Access.FRAUD,
          "POST /v1/bank/chargebacks",
          ChargebackRequest.class,
          Transaction.class,
          "Return a payment to its payer; this counts as a refund of it");

  public static final Endpoint<Void, ApprovalPage> LIST_APPROVALS =
      TABLE.addRead(
          "listApprovals",
          Access.AUDITOR,
          "/v1/bank/approvals",
          ApprovalPage.class,
          "List the transactions that wait for a second person",
          Parameter.FROM_ID);

  public static final Endpoint<ApprovalDecisionBatch, ApprovalResults> DECIDE_APPROVALS =
      TABLE.addWrite(
          "decideApprovals",
          Access.FUNDING,
          "POST /v1/bank/approval-decisions",
          ApprovalDecisionBatch.class,
          ApprovalResults.class,
          "Approve or reject up to 10000 transactions, each independently");

  public static final Endpoint<Void, Transaction> FIND_TRANSACTION =
      TABLE.addRead(
          "findTransaction",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/transactions",
          Transaction.class,
          "Find a deposit, withdrawal, transfer, chargeback or status change by its reference",
          Parameter.WALLET,
          Parameter.EXTERNAL_REFERENCE);
  public static final Endpoint<Void, AllowancePage> LIST_ALLOWANCES =
      TABLE.addRead(
          "listAllowances",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/allowances",
          AllowancePage.class,
          "List a wallet's unretired allowances",
          Parameter.WALLET,
          Parameter.FROM_SERIAL);
  public static final Endpoint<Void, PaymentDetails> GET_PAYMENT =
      TABLE.addRead(
          "getPayment",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/payments/{serial}",
          PaymentDetails.class,
          "Look up a payment by its payer and serial",
          Parameter.WALLET,
          Parameter.SERIAL);
  public static final Endpoint<Void, RejectedPaymentPage> LIST_REJECTED_PAYMENTS =
      TABLE.addRead(
          "listRejectedPayments",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/rejected-payments",
          RejectedPaymentPage.class,
          "List the double spends and overspends by or to a wallet",
          Parameter.WALLET,
          Parameter.ROLE,
          Parameter.FROM_WALLET,
          Parameter.FROM_SERIAL,
          Parameter.CONSISTENCY);
  public static final Endpoint<Void, StatementPage> GET_STATEMENT =
      TABLE.addRead(
          "getStatement",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/statement",
          StatementPage.class,
          "Read a page of a wallet's statement",
          Parameter.listStatementParameters(Parameter.PAYMENT_ID, Parameter.CONSISTENCY));
  public static final Endpoint<Void, String> GET_STATEMENT_CSV =
      TABLE.addRead(
          "getStatementCsv",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/statement.csv",
          String.class,
          "Read a page of a wallet's statement as CSV",
          Parameter.listStatementParameters());
  public static final Endpoint<Void, VersionedPolicy> GET_POLICY =
      TABLE.addRead(
          "getPolicy",
          Access.AUDITOR,
          "/v1/bank/policy",
          VersionedPolicy.class,
          "Read the policy",
          Parameter.CACHED);
  public static final Endpoint<VersionedPolicy, VersionedPolicy> UPDATE_POLICY =
      TABLE.addWrite(
          "updatePolicy",
          Access.OPERATOR,
          "PUT /v1/bank/policy",
          VersionedPolicy.class,
          VersionedPolicy.class,
          "Replace the given version of the policy; issued allowances keep their terms");
  public static final Endpoint<Void, Snapshot> TAKE_SNAPSHOT =
      TABLE.addWrite(
          "takeSnapshot",
          Access.AUDITOR,
          "POST /v1/bank/snapshots",
          Void.class,
          Snapshot.class,
          "Take a consistent snapshot and sum its rows");
  public static final Endpoint<Void, SnapshotPage> EXPORT_SNAPSHOT =
      TABLE.addRead(
          "exportSnapshot",
          Access.AUDITOR,
          "/v1/bank/snapshots/{epoch}/wallets",
          SnapshotPage.class,
          "Read a page of a snapshot's wallets",
          Parameter.EPOCH,
          Parameter.FROM_WALLET,
          Parameter.LIMIT);
  public static final Endpoint<Void, ReplicaDigests> GET_REPLICA_DIGESTS =
      TABLE.addRead(
          "getReplicaDigests",
          Access.AUDITOR,
          "/v1/bank/snapshots/{epoch}/digests",
          ReplicaDigests.class,
          "Hash each replica's copy of a snapshot",
          Parameter.EPOCH);
  public static final Endpoint<AuditResult, LatestAudits> RECORD_AUDIT =
      TABLE.addWrite(
          "recordAudit",
          Access.AUDITOR,
          "POST /v1/bank/audits",
          AuditResult.class,
          LatestAudits.class,
          "Record the result of an audit for the console and the alerts");
  public static final Endpoint<Void, EventPage> READ_FEED =
      TABLE.addRead(
          "readFeed",
          Access.AUDITOR,
          "/v1/bank/feed",
          EventPage.class,
          "Read a page of the gapless feed of money movements and account events",
          Parameter.CURSOR,
          Parameter.UNTIL,
          Parameter.LIMIT,
          Parameter.REFERENCES);
  public static final Endpoint<Void, TotalsPage> SUM_FEED =
      TABLE.addRead(
          "sumFeed",
          Access.AUDITOR,
          "/v1/bank/feed/totals",
          TotalsPage.class,
          "Sum a part of the feed, such as a business day, by wallet",
          Parameter.CURSOR,
          Parameter.UNTIL,
          Parameter.FEE_WALLET);
  public static final Endpoint<Void, TotalsPage> SUM_WALLET =
      TABLE.addRead(
          "sumWallet",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/totals",
          TotalsPage.class,
          "Sum one wallet's takings over a period or a part of the feed",
          Parameter.CURSOR,
          Parameter.UNTIL,
          Parameter.FROM_MILLIS,
          Parameter.TO_MILLIS,
          Parameter.FEE_WALLET);
  public static final Endpoint<DayClosing, BusinessDay> CLOSE_DAY =
      TABLE.addWrite(
          "closeDay",
          Access.FUNDING,
          "POST /v1/bank/business-days",
          DayClosing.class,
          BusinessDay.class,
          "Close a business day whose cut-off has passed");
  public static final Endpoint<Void, BusinessDayList> CONFIRM_REPEATED_PAYOUTS =
      TABLE.addWrite(
          "confirmRepeatedPayouts",
          Access.FUNDING,
          "POST /v1/bank/payout-confirmations",
          Void.class,
          BusinessDayList.class,
          "State that every debit which the latest restore lost has been sent again");

  public static final Endpoint<Void, BusinessDayList> LIST_DAYS =
      TABLE.addRead(
          "listDays",
          Access.AUDITOR,
          "/v1/bank/business-days",
          BusinessDayList.class,
          "List the latest closed business days");
  public static final Endpoint<Void, EventPage> LIST_ACCOUNT_EVENTS =
      TABLE.addRead(
          "listAccountEvents",
          Access.AUDITOR,
          "/v1/bank/wallets/{wallet}/account-events",
          EventPage.class,
          "List a wallet's retained events that move no money, oldest first",
          Parameter.WALLET,
          Parameter.CURSOR,
          Parameter.LIMIT);
  public static final Endpoint<Void, FeedSettings> GET_FEED_SETTINGS =
      TABLE.addRead(
          "getFeedSettings",
          Access.AUDITOR,
          "/v1/bank/feed/settings",
          FeedSettings.class,
          "Read whether the feed gets account events");
  public static final Endpoint<FeedSettings, FeedSettings> SET_FEED_SETTINGS =
      TABLE.addWrite(
          "setFeedSettings",
          Access.OPERATOR,
          "PUT /v1/bank/feed/settings",
          FeedSettings.class,
          FeedSettings.class,
          "Set whether the feed gets account events from now on");
  public static final Endpoint<Void, FeedConsumers> LIST_CONSUMERS =
      TABLE.addRead(
          "listConsumers",
          Access.AUDITOR,
          "/v1/bank/feed/consumers",
          FeedConsumers.class,
          "List the feed's consumers");
  public static final Endpoint<CursorCommit, FeedConsumers> COMMIT_CURSOR =
      TABLE.addWrite(
          "commitCursor",
          Access.FUNDING,
          "PUT /v1/bank/feed/consumers/{consumer}",
          CursorCommit.class,
          FeedConsumers.class,
          "Register a consumer or advance its cursor; retention waits for it",
          Parameter.CONSUMER);
  public static final Endpoint<Void, FeedConsumers> REMOVE_CONSUMER =
      TABLE.addWrite(
          "removeConsumer",
          Access.OPERATOR,
          "DELETE /v1/bank/feed/consumers/{consumer}",
          Void.class,
          FeedConsumers.class,
          "Stop retaining records for a consumer",
          Parameter.CONSUMER);
  public static final Endpoint<Void, FraudProofPage> LIST_FRAUD_PROOFS =
      TABLE.addRead(
          "listFraudProofs",
          Access.AUDITOR,
          "/v1/bank/fraud-proofs",
          FraudProofPage.class,
          "List proofs of double spends and overspends, by wallet and serial",
          Parameter.FROM_WALLET,
          Parameter.FROM_SERIAL,
          Parameter.OTHER_PAYMENTS);
  public static final Endpoint<CompensationRequest, Compensation> COMPENSATE =
      TABLE.addWrite(
          "compensate",
          Access.FRAUD,
          "POST /v1/bank/compensations",
          CompensationRequest.class,
          Compensation.class,
          "Pay a defrauded payee from the guarantee wallet, once per payment");

  public static final Endpoint<Void, ClaimPage> LIST_CLAIMS =
      TABLE.addRead(
          "listClaims",
          Access.AUDITOR,
          "/v1/bank/claims",
          ClaimPage.class,
          "List the payments that a restore lost and phones have claimed, by payer and serial",
          Parameter.FROM_WALLET,
          Parameter.FROM_SERIAL);

  public static final Endpoint<ClaimPayout, Claim> PAY_CLAIM =
      TABLE.addWrite(
          "payClaim",
          Access.OPERATOR,
          "POST /v1/bank/claim-payouts",
          ClaimPayout.class,
          Claim.class,
          "Pay a claim from its payer's balance, once");

  public static final Endpoint<Void, OpenWritePage> LIST_OPEN_WRITES =
      TABLE.addRead(
          "listOpenWrites",
          Access.AUDITOR,
          "/v1/bank/open-writes",
          OpenWritePage.class,
          "List the writes that wait for one that a restore lost",
          Parameter.FROM_ID);

  public static final Endpoint<OpenWriteDecision, OpenWriteDetails> DECIDE_OPEN_WRITE =
      TABLE.addWrite(
          "decideOpenWrite",
          Access.OPERATOR,
          "POST /v1/bank/open-write-decisions",
          OpenWriteDecision.class,
          OpenWriteDetails.class,
          "Send an open write again, or cancel it; not_found once it is closed");

  private BankEndpoints() {}

  public static List<Endpoint<?, ?>> listEndpoints() {
    return TABLE.listEndpoints();
  }
}
