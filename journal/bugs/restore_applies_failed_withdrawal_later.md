# After a restore, `claims pay --all` applied a withdrawal that had failed

**Symptom.** In the recovery period, a new withdrawal without funds got `write_open`, so its channel paid nothing out. After a salary had arrived, the
prescribed `claims pay --all` debited it. A deposit to an unregistered wallet, a compensation and a refund had the same fault.

**Cause.** A shard cannot tell a new request from a repeated one, and the command took every open write for a repeated one.

**Fix.** Money moves only on the word of somebody who knows: the sender, by repeating the request, or the operator, by naming the write. Deposits, withdrawals and
compensations are listed as held. The gateway derives that from the kind, so it also covers writes that 0.7.0 opened. Refunds have had the mark `repeated` since
0.6.0. From entry format 6, an unmarked refund without funds is refused for good, because a phone would send an open one again by itself. One whose payment is missing is held.

**Other options.** A mark on repeated transactions would keep "send once, then `claims pay --all`", but adds a field to every layer, while a 503 already tells a sender
to repeat. Refusing unmarked withdrawals for good would lose those that existing programs repeat before their deposit.

**Test.** `RestoredBankTest.payAll_*` and `OpenWritesTest.refuse_newRefundDuringRecovery_*`.

**Cost.** The bank's systems repeat an open request until it is applied. A phone of 0.5.0 marks nothing, so its lost refund is refused if it precedes its funds.
