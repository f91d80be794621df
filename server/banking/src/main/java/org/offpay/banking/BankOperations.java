package org.offpay.banking;

/** All operations of the JSON APIs, grouped by resource. */
public record BankOperations(
    BatchPacer batches,
    BankContext context,
    Policies policies,
    WalletService wallets,
    WalletDevices devices,
    Enrolments enrolments,
    Transactions transactions,
    TransferService transfers,
    ApprovalService approvals,
    AccountService accounts,
    AllowanceService allowances,
    Payments payments,
    PaymentRefunds refunds,
    Statements statements,
    FeedService history,
    BusinessDays days,
    ConsumerRegistry consumers,
    LedgerSnapshots snapshots,
    Audits audits,
    FraudProofs fraudProofs,
    DenyLists denyLists,
    Compensations compensations,
    Claims claims,
    OpenWriteService openWrites) {
  public static BankOperations create(BankContext context) {
    Policies policies = new Policies(context);
    WalletService wallets = new WalletService(context);
    WalletDevices devices = new WalletDevices(context.ledger());
    Payments payments = new Payments(context);
    Claims claims = new Claims(context, policies);
    Transactions transactions = new Transactions(context);
    PaymentRefunds refunds = new PaymentRefunds(context, payments, claims);
    TransferService transfers = new TransferService(context.ledger(), transactions, refunds);
    AccountService accounts = new AccountService(context.ledger(), policies, transactions);
    Compensations compensations = new Compensations(context, policies, payments);
    return new BankOperations(
        new BatchPacer(
            () -> context.ledger().getShardClient().hasRecentPayments(), context.workers()),
        context,
        policies,
        wallets,
        devices,
        new Enrolments(context, wallets, devices),
        transactions,
        transfers,
        new ApprovalService(context, transactions, transfers),
        accounts,
        new AllowanceService(context, policies),
        payments,
        refunds,
        new Statements(context, wallets),
        new FeedService(context),
        new BusinessDays(context, policies),
        new ConsumerRegistry(context),
        new LedgerSnapshots(context),
        new Audits(context.ledger()),
        new FraudProofs(context),
        new DenyLists(context),
        compensations,
        claims,
        new OpenWriteService(
            context, transactions, transfers, accounts, refunds, compensations, claims));
  }
}
