package org.offpay.gateway.routes;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.offpay.api.BankEndpoints;
import org.offpay.api.Parameter;
import org.offpay.api.approval.ApprovalResults;
import org.offpay.api.bank.AmendmentResults;
import org.offpay.api.bank.DepositResults;
import org.offpay.api.bank.EnrolmentCodeBatch;
import org.offpay.api.bank.EnrolmentCodeRequest;
import org.offpay.api.bank.EnrolmentCodeResults;
import org.offpay.api.bank.LookupResults;
import org.offpay.api.bank.RegistrationResults;
import org.offpay.api.bank.TransferResults;
import org.offpay.api.bank.WithdrawalResults;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.history.StatementPage;
import org.offpay.banking.AccountService;
import org.offpay.banking.ApprovalService;
import org.offpay.banking.BankOperations;
import org.offpay.banking.BatchPacer;
import org.offpay.banking.Claims;
import org.offpay.banking.ConsumerRegistry;
import org.offpay.banking.Enrolments;
import org.offpay.banking.FeedService;
import org.offpay.banking.LedgerSnapshots;
import org.offpay.banking.OpenWriteService;
import org.offpay.banking.Payments;
import org.offpay.banking.Transactions;
import org.offpay.banking.TransferService;
import org.offpay.banking.WalletDevices;
import org.offpay.banking.WalletService;

/** Binds {@link BankEndpoints} to their operations. */
final class BankRoutes {
  private BankRoutes() {}

  static void addRoutes(RouteTable routes, BankOperations bank) {
    addWalletRoutes(routes, bank.wallets(), bank.enrolments(), bank.batches());
    addTransactionRoutes(routes, bank.transactions(), bank.batches());
    addTransferRoutes(routes, bank.transfers(), bank.batches());
    addApprovalRoutes(routes, bank.approvals(), bank.batches());
    addAccountRoutes(routes, bank.accounts(), bank.batches());
    addDeviceRoutes(routes, bank.devices());
    addHistoryRoutes(routes, bank);
    addFeedRoutes(routes, bank.history());
    routes.addRoute(
        BankEndpoints.CLOSE_DAY,
        request -> bank.days().closeDay(request.parseBody(), request.actor()));
    routes.addRoute(BankEndpoints.LIST_DAYS, request -> bank.days().listDays());
    routes.addRoute(
        BankEndpoints.CONFIRM_REPEATED_PAYOUTS, request -> bank.days().confirmRepeatedPayouts());
    addSnapshotRoutes(routes, bank.snapshots());
    addConsumerRoutes(routes, bank.consumers());
    addClaimRoutes(routes, bank.claims(), bank.openWrites());
    routes.addRoute(
        BankEndpoints.RECORD_AUDIT, request -> bank.audits().recordAudit(request.parseBody()));
    routes.addRoute(
        BankEndpoints.GET_POLICY,
        request ->
            request.findParameter(Parameter.CACHED).orElse(false)
                ? CompletableFuture.completedFuture(bank.policies().getCachedVersion())
                : bank.policies().readPolicyForUpdate());
    routes.addRoute(
        BankEndpoints.UPDATE_POLICY,
        request ->
            bank.policies().updatePolicy(request.parseBody(), request.getAttribution().actor()));
    routes.addRoute(
        BankEndpoints.LIST_FRAUD_PROOFS,
        request ->
            bank.fraudProofs()
                .listProofs(
                    request.getFromWallet(),
                    request.getFromSerial(),
                    request.findParameter(Parameter.OTHER_PAYMENTS).orElse(true)));
    routes.addRoute(
        BankEndpoints.COMPENSATE,
        request ->
            bank.compensations().compensatePayee(request.parseBody(), request.getAttribution()));
  }

  private static void addWalletRoutes(
      RouteTable routes, WalletService wallets, Enrolments enrolments, BatchPacer pacer) {
    routes.addRoute(
        BankEndpoints.REGISTER_WALLET,
        request -> wallets.registerWallet(request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.REGISTER_WALLETS,
        request ->
            ErrorMapping.executeBatch(
                    pacer,
                    request.parseBody().registrations(),
                    item -> wallets.registerWallet(item, request.getAttribution()))
                .thenApply(RegistrationResults::new));
    routes.addRoute(
        BankEndpoints.FIND_WALLET,
        request ->
            wallets.findWallet(
                request.requireParameter(Parameter.EXTERNAL_REFERENCE), request.getConsistency()));
    routes.addRoute(
        BankEndpoints.GET_WALLET,
        request -> wallets.readWallet(request.getWallet(), request.getConsistency()));
    routes.addRoute(
        BankEndpoints.REPLACE_KEY,
        request ->
            wallets.replaceKey(request.getWallet(), request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.CREATE_ENROLMENT_CODE,
        request -> enrolments.createCode(request.getWallet(), request.parseBody()));
    routes.addRoute(
        BankEndpoints.CREATE_ENROLMENT_CODES,
        request -> {
          EnrolmentCodeBatch batch = request.parseBody();
          EnrolmentCodeRequest terms = new EnrolmentCodeRequest(batch.lifetimeMillis(), null);
          return ErrorMapping.executeBatch(
                  pacer,
                  batch.walletReferences(),
                  reference -> enrolments.createCode(reference, terms))
              .thenApply(EnrolmentCodeResults::new);
        });
  }

  private static void addAccountRoutes(
      RouteTable routes, AccountService accounts, BatchPacer pacer) {
    routes.addRoute(
        BankEndpoints.AMEND_WALLET,
        request -> accounts.amendWallet(request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.AMEND_WALLETS,
        request ->
            ErrorMapping.executeBatch(
                    pacer,
                    request.parseBody().amendments(),
                    item -> accounts.amendWallet(item, request.getAttribution()))
                .thenApply(AmendmentResults::new));
    routes.addRoute(
        BankEndpoints.CHANGE_SALES_BLOCK,
        request ->
            accounts.changeSalesBlock(
                request.getWallet(), request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.GET_WALLET_SETTINGS, request -> accounts.readSettings(request.getWallet()));
    routes.addRoute(
        BankEndpoints.CLOSE_WALLET,
        request ->
            accounts.closeWallet(
                request.getWallet(), request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.ERASE_WALLET,
        request -> accounts.eraseWallet(request.getWallet(), request.getAttribution()));
  }

  private static void addApprovalRoutes(
      RouteTable routes, ApprovalService approvals, BatchPacer pacer) {
    routes.addRoute(
        BankEndpoints.LIST_APPROVALS,
        request ->
            approvals.listApprovals(
                request.findParameter(Parameter.FROM_ID).orElse(OpenWriteService.FIRST_ID)));
    routes.addRoute(
        BankEndpoints.DECIDE_APPROVALS,
        request ->
            ErrorMapping.executeBatch(
                    pacer,
                    request.parseBody().decisions(),
                    item -> approvals.decideApproval(item, request.getAttribution()))
                .thenApply(ApprovalResults::new));
  }

  private static void addDeviceRoutes(RouteTable routes, WalletDevices devices) {
    routes.addRoute(
        BankEndpoints.ADD_DEVICE,
        request ->
            devices.addDevice(request.getWallet(), request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.REVOKE_DEVICE,
        request ->
            devices.revokeDevice(
                request.getWallet(), request.parseBody().name(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.LIST_DEVICES,
        request ->
            devices.listDevices(
                request.getWallet(), request.findParameter(Parameter.FROM_NAME).orElse("")));
  }

  private static void addTransactionRoutes(
      RouteTable routes, Transactions transactions, BatchPacer pacer) {
    routes.addRoute(
        BankEndpoints.DEPOSIT,
        request -> transactions.depositFunds(request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.DEPOSIT_BATCH,
        request ->
            ErrorMapping.executeBatch(
                    pacer,
                    request.parseBody().deposits(),
                    item -> transactions.depositFunds(item, request.getAttribution()))
                .thenApply(DepositResults::new));
    routes.addRoute(
        BankEndpoints.LOOKUP_BATCH,
        request ->
            ErrorMapping.executeBatch(
                    pacer, request.parseBody().lookups(), transactions::lookUpWallet)
                .thenApply(LookupResults::new));
    routes.addRoute(
        BankEndpoints.WITHDRAW,
        request -> transactions.withdrawFunds(request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.WITHDRAW_BATCH,
        request ->
            ErrorMapping.executeBatch(
                    pacer,
                    request.parseBody().withdrawals(),
                    item -> transactions.withdrawFunds(item, request.getAttribution()))
                .thenApply(WithdrawalResults::new));
    routes.addRoute(
        BankEndpoints.CHANGE_STATUS,
        request ->
            transactions.changeStatus(
                request.getWallet(), request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.FIND_TRANSACTION,
        request ->
            transactions.findTransaction(
                request.getWallet(), request.requireParameter(Parameter.EXTERNAL_REFERENCE)));
  }

  private static void addTransferRoutes(
      RouteTable routes, TransferService transfers, BatchPacer pacer) {
    routes.addRoute(
        BankEndpoints.TRANSFER,
        request -> transfers.transferFunds(request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.TRANSFER_BATCH,
        request ->
            ErrorMapping.executeBatch(
                    pacer,
                    request.parseBody().transfers(),
                    item -> transfers.transferFunds(item, request.getAttribution()))
                .thenApply(TransferResults::new));
    routes.addRoute(
        BankEndpoints.CHARGE_BACK,
        request -> transfers.chargeBack(request.parseBody(), request.getAttribution()));
  }

  private static void addHistoryRoutes(RouteTable routes, BankOperations bank) {
    Function<ApiRequest<Void>, CompletableFuture<StatementPage>> readStatement =
        request ->
            bank.statements().readStatement(request.getWallet(), request.getStatementQuery());
    routes.addRoute(BankEndpoints.GET_STATEMENT, readStatement);
    routes.addRoute(
        BankEndpoints.GET_STATEMENT_CSV,
        readStatement,
        page -> CsvResponses.encodePage(page, bank.policies().getCachedPolicy().currency()));

    routes.addRoute(
        BankEndpoints.LIST_ALLOWANCES,
        request -> bank.allowances().listAllowances(request.getWallet(), request.getFromSerial()));
    routes.addRoute(
        BankEndpoints.LIST_REJECTED_PAYMENTS,
        request ->
            bank.payments()
                .listRejected(
                    new Payments.RejectionQuery(
                        request.getWallet(),
                        request.findParameter(Parameter.ROLE).orElse(PaymentRole.PAYER),
                        request.getFromWallet(),
                        request.getFromSerial(),
                        request.getConsistency())));
    routes.addRoute(
        BankEndpoints.GET_PAYMENT,
        request ->
            bank.payments()
                .readPayment(request.getWallet(), request.requireParameter(Parameter.SERIAL)));
  }

  private static void addFeedRoutes(RouteTable routes, FeedService feed) {
    routes.addRoute(
        BankEndpoints.READ_FEED,
        request ->
            request.findParameter(Parameter.REFERENCES).orElse(false)
                ? feed.readFeed(request.getPageRange()).thenCompose(feed::addReferences)
                : feed.readFeed(request.getPageRange()));
    routes.addRoute(
        BankEndpoints.SUM_WALLET,
        request ->
            feed.sumWallet(
                request.getWallet(),
                request.getStatementQuery(),
                request.findParameter(Parameter.FEE_WALLET).orElse(null)));
    routes.addRoute(
        BankEndpoints.SUM_FEED,
        request ->
            feed.sumFeed(
                request.findParameter(Parameter.CURSOR).orElse(null),
                request.findParameter(Parameter.UNTIL).orElse(null),
                request.findParameter(Parameter.FEE_WALLET).orElse(null)));
    routes.addRoute(
        BankEndpoints.LIST_ACCOUNT_EVENTS,
        request -> feed.listAccountEvents(request.getWallet(), request.getPageRange()));
    routes.addRoute(BankEndpoints.GET_FEED_SETTINGS, request -> feed.readSettings());
    routes.addRoute(
        BankEndpoints.SET_FEED_SETTINGS, request -> feed.updateSettings(request.parseBody()));
  }

  private static void addSnapshotRoutes(RouteTable routes, LedgerSnapshots snapshots) {
    routes.addRoute(BankEndpoints.TAKE_SNAPSHOT, request -> snapshots.takeSnapshot());
    routes.addRoute(
        BankEndpoints.EXPORT_SNAPSHOT,
        request ->
            snapshots.readRows(
                request.requireParameter(Parameter.EPOCH),
                request.getFromWallet(),
                request.getLimit()));
    routes.addRoute(
        BankEndpoints.GET_REPLICA_DIGESTS,
        request -> snapshots.readDigests(request.requireParameter(Parameter.EPOCH)));
  }

  private static void addClaimRoutes(
      RouteTable routes, Claims claims, OpenWriteService openWrites) {
    routes.addRoute(
        BankEndpoints.LIST_OPEN_WRITES,
        request ->
            openWrites.listWrites(
                request.findParameter(Parameter.FROM_ID).orElse(OpenWriteService.FIRST_ID)));
    routes.addRoute(
        BankEndpoints.DECIDE_OPEN_WRITE,
        request -> openWrites.decideWrite(request.parseBody(), request.getAttribution()));
    routes.addRoute(
        BankEndpoints.LIST_CLAIMS,
        request -> claims.listClaims(request.getFromWallet(), request.getFromSerial()));
    routes.addRoute(
        BankEndpoints.PAY_CLAIM,
        request -> claims.payClaim(request.parseBody(), request.getAttribution()));
  }

  private static void addConsumerRoutes(RouteTable routes, ConsumerRegistry consumers) {
    routes.addRoute(BankEndpoints.LIST_CONSUMERS, request -> consumers.listConsumers());
    routes.addRoute(
        BankEndpoints.COMMIT_CURSOR,
        request ->
            consumers.commitCursor(
                request.requireParameter(Parameter.CONSUMER), request.parseBody().cursor()));
    routes.addRoute(
        BankEndpoints.REMOVE_CONSUMER,
        request -> consumers.removeConsumer(request.requireParameter(Parameter.CONSUMER)));
  }
}
