package org.offpay.systemtests.banking;

import static java.util.Objects.requireNonNull;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.offpay.api.ApiException;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.Validation;
import org.offpay.api.approval.ApprovalDecision;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.ClosureRequest;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.day.DayClosing;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.history.FeedSettings;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.policy.Controls;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.DeclineRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.systemtests.support.Restores;

/** Builds a valid request for each endpoint around one settled payment of a restored cluster. */
record EndpointExamples(
    SharedCluster cluster,
    SamplePayer payer,
    SampleWallet payee,
    Payment payment,
    SigningKey gateKey) {
  static EndpointExamples create(SharedCluster cluster) throws IOException {
    SamplePayer payer = cluster.test.createPayer(1);
    SampleWallet payee = cluster.createFundedWallet(2, 500);
    return new EndpointExamples(
        cluster,
        payer,
        payee,
        cluster.settlePayment(payer, 0, payee, 100),
        SharedCluster.generateKey());
  }

  ApiCall<?> createExample(Endpoint<?, ?> endpoint) throws IOException {
    WalletId wallet = payee.id();
    WalletCalls calls = cluster.createCalls(wallet, payee.key());
    WalletKey newKey = WalletKey.of(SharedCluster.generateKey());
    Registration registration = new Registration("new-" + wallet, "Stall", newKey);
    DeviceRegistration device = new DeviceRegistration("Till", true, newKey);
    TransactionRequest transaction = TransactionRequest.of(wallet, 5, "example");
    VersionedPolicy policy = cluster.callBank(BankCalls.getPolicy());
    return switch (endpoint.operationId()) {
      case "getKeys" -> PublicCalls.getKeys();
      case "listGateways" -> PublicCalls.listGateways();
      case "getDenyList" -> PublicCalls.getDenyList(1);
      case "enrol" ->
          PublicCalls.enrolWallet(
              cluster
                  .callBank(BankCalls.createEnrolmentCode(cluster.removeKey(payee), null))
                  .code(),
              newKey);
      case "getBalance" -> calls.getBalance(Consistency.STRONG);
      case "issueAllowance" -> calls.issueAllowance(AllowanceRequest.of(10), 1);
      case "listOwnAllowances" -> calls.listAllowances(0);
      case "getOwnAllowance" ->
          calls.getAllowance(
              cluster
                  .publicApi
                  .execute(calls.issueAllowance(AllowanceRequest.of(10), 1))
                  .firstSerial());
      case "getPayeeCertificate" -> calls.getPayeeCertificate();
      case "getOwnStatement" -> calls.getStatement(null, 10);
      case "getOwnStatementCsv", "getStatementCsv" ->
          createGet(endpoint.path().replace("{wallet}", wallet.toString()), body -> body);
      case "refund" -> calls.refundPayment(RefundRequest.of(payment, 10), 1);
      case "reportDecline" -> createDeclineCall();
      case "listDeclines" -> calls.listDeclines();
      case "registerWallet" -> BankCalls.registerWallet(registration);
      case "registerWallets" -> BankCalls.registerWallets(List.of(registration));
      case "findWallet" -> BankCalls.findWallet(payee.name(), Consistency.STRONG);
      case "getWallet" -> BankCalls.getWallet(wallet, Consistency.AVAILABLE);
      case "createEnrolmentCode" ->
          BankCalls.createEnrolmentCode(cluster.removeKey(payee), 60_000L);
      case "createEnrolmentCodes" -> {
        cluster.removeKey(payee);
        yield BankCalls.createEnrolmentCodes(
            List.of(payee.name(), payer.wallet().name(), "absent"), 60_000L);
      }
      case "addDevice" -> BankCalls.addDevice(wallet, device);
      case "revokeDevice" ->
          BankCalls.revokeDevice(
              wallet, cluster.callBank(BankCalls.addDevice(wallet, device)).name());
      case "listDevices" ->
          BankCalls.listDevices(
              wallet, cluster.callBank(BankCalls.addDevice(wallet, device)).name());
      case "changeStatus" ->
          BankCalls.changeStatus(wallet, new StatusChange(AccountStatus.FROZEN, "example"));
      case "amendWallet" ->
          BankCalls.amendWallet(
              new AmendmentRequest(wallet, null, "example", "Renamed", "default", null));
      case "amendWallets" ->
          BankCalls.amendWallets(
              List.of(
                  new AmendmentRequest(null, payee.name(), "example", "Renamed", null, null),
                  new AmendmentRequest(null, "absent", "example", "Renamed", null, null)));
      case "changeSalesBlock" ->
          BankCalls.changeSalesBlock(wallet, new SalesBlockChange(true, "example", null));
      case "getWalletSettings" -> BankCalls.getWalletSettings(wallet);
      case "closeWallet" -> BankCalls.closeWallet(wallet, new ClosureRequest("example", 600L));
      case "eraseWallet" -> {
        SampleWallet closed = cluster.test.createWallet(1);
        cluster.callBank(BankCalls.closeWallet(closed.id(), new ClosureRequest("example", null)));
        yield BankCalls.eraseWallet(closed.id());
      }
      case "listApprovals" -> BankCalls.listApprovals(null);
      case "decideApprovals" ->
          BankCalls.decideApprovals(
              List.of(requestLargeDeposit(), new ApprovalDecision(wallet, "absent", true)));
      case "replaceKey" -> BankCalls.replaceKey(wallet, new KeyReplacement(0, newKey));
      case "deposit" -> BankCalls.depositFunds(transaction);
      case "depositBatch" ->
          BankCalls.depositBatch(
              List.of(transaction, new TransactionRequest(null, "absent", 1, "example")));
      case "lookUpBatch" ->
          BankCalls.lookUpBatch(
              List.of(new Lookup(payee.name(), "funding"), new Lookup("absent", "funding")));
      case "withdraw" -> BankCalls.withdrawFunds(transaction);
      case "withdrawBatch" ->
          BankCalls.withdrawBatch(
              List.of(transaction, TransactionRequest.of(wallet, 9_999, "excess")));
      case "transfer" ->
          BankCalls.transferFunds(
                  TransferRequest.of(wallet, payment.payer(), 5, "example").withNarrative("Fee"))
              .withReason("May");
      case "transferBatch" ->
          BankCalls.transferBatch(
              List.of(
                  TransferRequest.of(wallet, payment.payer(), 5, "example"),
                  TransferRequest.of(wallet, wallet, 5, "self")));
      case "chargeBack" -> BankCalls.chargeBack(ChargebackRequest.of(payment, 10, "example"));
      case "findTransaction" -> BankCalls.findTransaction(wallet, "funding");
      case "listAllowances" -> BankCalls.listAllowances(payment.payer(), 0);
      case "getPayment" -> BankCalls.getPayment(payment.payer(), payment.serial());
      case "getStatement" -> BankCalls.getStatement(payment.payer(), null, null, 10);
      case "getPolicy" -> BankCalls.getPolicy();
      case "updatePolicy" -> BankCalls.updatePolicy(policy.version(), policy.policy());
      case "takeSnapshot" -> BankCalls.takeSnapshot();
      case "exportSnapshot" ->
          BankCalls.exportSnapshot(cluster.test.getBank().takeSnapshot().epoch(), null, 10);
      case "getReplicaDigests" ->
          BankCalls.getReplicaDigests(cluster.test.getBank().takeSnapshot().epoch());
      case "recordAudit" ->
          BankCalls.recordAudit(
              AuditResult.of(AuditResult.Scope.TOTALS, cluster.test.getBank().takeSnapshot(), 0));
      case "readFeed" -> BankCalls.readFeedWithReferences(null, null, 1_000);
      case "sumWallet" -> BankCalls.sumWallet(wallet, StatementQuery.of(null, 1), null);
      case "sumFeed" -> BankCalls.sumFeed(null, null, wallet);
      case "closeDay" ->
          BankCalls.closeDay(new DayClosing("2020-01-31", "Asia/Kolkata", "22:00", null));
      case "listDays" -> BankCalls.listDays();
      case "confirmRepeatedPayouts" -> BankCalls.confirmRepeatedPayouts();
      case "listAccountEvents" -> BankCalls.listAccountEvents(wallet, null, 10);
      case "getFeedSettings" -> BankCalls.getFeedSettings();
      case "setFeedSettings" ->
          BankCalls.setFeedSettings(
              new FeedSettings(!cluster.callBank(BankCalls.getFeedSettings()).accountEvents()));
      case "listConsumers" -> BankCalls.listConsumers();
      case "commitCursor" -> BankCalls.commitCursor("added", null);
      case "removeConsumer" -> {
        cluster.callBank(BankCalls.commitCursor("removed", null));
        yield BankCalls.removeConsumer("removed");
      }
      case "listFraudProofs" -> BankCalls.listFraudProofs(reuseSerial().payment().payer(), 0);
      case "listRejectedPayments" ->
          BankCalls.listRejectedPayments(
              reuseSerial().payment().payer(), PaymentRole.PAYER, null, 0, Consistency.STRONG);
      case "compensate" -> BankCalls.compensatePayee(reuseSerial());
      case "fileClaim" -> createClaimCall();
      case "listClaims" ->
          BankCalls.listClaims(cluster.publicApi.execute(createClaimCall()).payer(), 0);
      case "payClaim" ->
          BankCalls.payClaim(cluster.publicApi.execute(createClaimCall()), true, true);
      case "listOpenWrites" -> BankCalls.listOpenWrites(openWithdrawal());
      case "decideOpenWrite" -> BankCalls.decideOpenWrite(openWithdrawal(), true);
      default -> throw new AssertionError("add an example of " + endpoint);
    };
  }

  private ApiCall<?> createDeclineCall() throws IOException {
    cluster.callBank(
        BankCalls.addDevice(
            payee.id(), new DeviceRegistration("Gate", false, WalletKey.of(gateKey))));
    Payment sale =
        cluster.uploadPayment(
            payer,
            payer.createPayment(1, payee, 10).body(),
            System.currentTimeMillis(),
            RequestId.generate(DeviceId.of(WalletKey.of(gateKey)), new SecureRandom()),
            Outcome.SETTLED);
    return cluster.createCalls(payee.id(), gateKey).reportDecline(DeclineRequest.of(sale));
  }

  /** Only an added device may report a decline. */
  SigningKey selectKey(Endpoint<?, ?> endpoint) {
    return endpoint.equals(PublicEndpoints.REPORT_DECLINE) ? gateKey : payee.key();
  }

  /** Returns the refusal's code if the example has added no gate. */
  private Object readDeclines() throws IOException {
    try {
      return cluster.publicApi.execute(cluster.createCalls(payee.id(), gateKey).listDeclines());
    } catch (ApiException refusal) {
      return refusal.getProblem().code();
    }
  }

  /** Returns the deposit's rejection, because the operator may not approve its own request. */
  private ApprovalDecision requestLargeDeposit() throws IOException {
    cluster.changePolicy(policy -> policy.withControls(new Controls(10_000_000L, null, List.of())));
    assertRefused(
        ErrorCode.APPROVAL_REQUIRED,
        () ->
            cluster.callBank(
                BankCalls.depositFunds(TransactionRequest.of(payee.id(), 10_000_001, "large"))));
    return new ApprovalDecision(payee.id(), "large", false);
  }

  /** Returns the id of an open write. */
  private String openWithdrawal() throws IOException {
    String reference = "open-" + payee.id();
    assertRefused(
        ErrorCode.WRITE_OPEN,
        () ->
            cluster.callBank(
                BankCalls.withdrawFunds(TransactionRequest.of(payee.id(), 1_000_000, reference))));
    return StreamSupport.stream(cluster.runOffpayJson("bank claims writes").spliterator(), false)
        .filter(write -> write.get("reference").asText().equals(reference))
        .findAny()
        .orElseThrow()
        .get("id")
        .asText();
  }

  private ApiCall<Claim> createClaimCall() {
    return PublicCalls.fileClaim(createClaim(5, 50));
  }

  /** Signs an allowance from before the restore, as a gateway of the old cluster would have. */
  ClaimRequest createClaim(long amount, long ceiling) {
    Allowance current = payer.allowance();
    Allowance lost =
        new Allowance(
            current.wallet(),
            current.id(),
            current.payerKey(),
            ceiling,
            ceiling,
            0,
            current.serialCount(),
            current.expiresAtMillis(),
            current.uploadDeadlineMillis());
    OnlineKeys keys = Restores.openKeys(cluster.test.getCluster().getDirectory());
    Payment body =
        new SamplePayer(payer.wallet(), lost, payer.bankId(), payer.sealer())
            .createPayment(0, payee, amount)
            .body();
    return new ClaimRequest(
        body.sign(payer.bankId(), payer.wallet().key()),
        null,
        requireNonNull(keys.findSigner(1)).signAllowance(lost),
        null);
  }

  private SignedPayment reuseSerial() throws IOException {
    return cluster.uploadPayment(payer, 0, payee, 7, Outcome.SERIAL_CONFLICT);
  }

  /** Reads everything that an example can change. Any money movement advances the feed. */
  List<Object> readState() throws IOException {
    WalletDetails wallet = cluster.callBank(BankCalls.getWallet(payee.id(), Consistency.STRONG));
    // In a recovery period, only a lookup has the stored key version.
    ApiCall<List<BatchItem<LookupResult>>> lookup =
        BankCalls.lookUpBatch(List.of(new Lookup(payee.name(), "funding")));
    return List.of(
        wallet.status(),
        wallet.keyVersion(),
        cluster.callBank(lookup).get(0).requireResult().keyVersion(),
        wallet.funds().balance(),
        findRegisteredExample(),
        readDeclines(),
        cluster.callBank(BankCalls.listDevices(payee.id(), null)),
        cluster.callBank(BankCalls.readFeed(null, null, Validation.MAX_BATCH_SIZE)).nextCursor(),
        cluster.callBank(BankCalls.getPolicy()),
        cluster.callBank(BankCalls.listClaims(payment.payer(), 0)),
        cluster.runOffpayJson("bank claims writes"),
        cluster.callBank(BankCalls.listDays()),
        cluster.runOffpayJson("bank approvals list"),
        cluster.callBank(BankCalls.getFeedSettings()),
        cluster.callBank(BankCalls.listConsumers()));
  }

  private Object findRegisteredExample() throws IOException {
    try {
      return cluster
          .callBank(BankCalls.findWallet("new-" + payee.id(), Consistency.STRONG))
          .wallet();
    } catch (ApiException e) {
      return e.getProblem().code();
    }
  }

  static <R> ApiCall<R> createGet(String target, ApiCall.Decoder<R> decoder) {
    return new ApiCall<>("GET", target, Map.of(), new byte[0], decoder);
  }
}
