# Keeping the two wallets equal

The Java wallet and the web wallet implement the same rules twice, and testers kept finding a rule that only one followed. The shared scenarios
cover only the histories that someone wrote down.

| Option | Result |
|---|---|
| A model of the rules as the oracle | A third implementation to keep current. |
| Both wallets against one cluster | `RandomPhonesTest` does that, but compares each with the bank. It cannot see a different decision that is also consistent. |
| Record on one, replay on the other | Chosen. The recording is a scenario file, so a failure can be pasted into the shared scenarios. |

`WalletDifferentialTest` draws 60 steps for each seed: sales, scans in any order, cancellations, limits, loads, unloads, refunds, relayed packets,
double spends, revocations, restores and claims, with phones going online and offline. After each step it records the phone's totals, spendable
amount, open request and recent payments.

The first version had only honest sales, and found no difference in 30 seeds. With double spends, revocations and restores, 120 seeds found four:

| Difference | Fix |
|---|---|
| Java accepted a payment whose serial it had seen settle in an unscanned or declined payment, which the bank was certain to reject | Java counts those serials and amounts. |
| The web wallet accepted payments under an allowance that the bank had rejected, once the claim was paid | It looks at the verdict, not the state. |
| Java's summary called money spendable whose signing key was revoked, although paying was refused | The summary omits it. |
| For such money the web wallet told the payer to load more | It tells him to connect once. |

Each is now a shared scenario. Not drawn: lost answers, key replacements, clock errors and passed upload deadlines, where the two test banks
or the two interfaces differ, and the web wallet's screens.
