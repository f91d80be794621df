package org.offpay.gateway.banking;

/** All operations of the JSON APIs, grouped by resource. */
public record BankOperations(
    BatchPacer batches,
    BankContext context,
    Policies policies,
    Wallets wallets,
    WalletDevices devices,
    Enrolments enrolments,
    Transactions transactions,
    Allowances allowances,
    Payments payments,
    PaymentRefunds refunds,
    Statements statements,
    History history,
    ConsumerRegistry consumers,
    LedgerSnapshots snapshots,
    Audits audits,
    FraudProofs fraudProofs,
    DenyLists denyLists,
    Compensations compensations,
    Claims claims) {
  public static BankOperations create(BankContext context) {
    Policies policies = new Policies(context);
    Wallets wallets = new Wallets(context);
    WalletDevices devices = new WalletDevices(context.ledger());
    Payments payments = new Payments(context);
    Claims claims = new Claims(context);
    return new BankOperations(
        new BatchPacer(
            () -> context.ledger().getShardClient().hasRecentPayments(), context.workers()),
        context,
        policies,
        wallets,
        devices,
        new Enrolments(context, wallets, devices),
        new Transactions(context.ledger()),
        new Allowances(context, policies),
        payments,
        new PaymentRefunds(context.ledger(), payments, claims),
        new Statements(context, wallets),
        new History(context),
        new ConsumerRegistry(context),
        new LedgerSnapshots(context),
        new Audits(context.ledger()),
        new FraudProofs(context),
        new DenyLists(context),
        new Compensations(context, policies, payments),
        claims);
  }
}
