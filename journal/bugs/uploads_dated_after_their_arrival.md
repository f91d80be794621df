# A gateway that is behind with its sockets dates uploads too late

`burst_before_deadline_expires` and `second_pause_expires_waiting_uploads`. Found by an independent model, testing [the dating after a pause](paused_gateway_expires_timely_upload.md).

**Symptoms.** Without any fault, 130 MB of uploads reached a gateway with one core 1.3 s before their deadline, and 410 and 708 of 4,000 payments expired. After a pause across a deadline, further pauses of 1.3 s
while uploads waited for the byte budget made 1,360 of 4,000 expire. Both depend on the free CPU.

**Causes,** from the code. The delay of reading is measured only after a pause, and otherwise assumed to be at most 1 s during an overload and 0 outside it. Only the latest pause is remembered, so a second one
loses the date of the uploads that still wait from the first.

**Fix of the second.** The gateway remembers its last 128 pauses. The new case of `ArrivalTimeEstimatorTest` fails without that. With a busy loop on each of its two cores,
the script expired 1,288 to 2,668 payments in three runs before, and none in three after. On idle cores it also passed before. It is now among the regression scripts.

**Open: the burst.** Probing the sockets continuously should end it, and was not attempted. Its case runs on demand.

**Cost.** A late packet that was read just after an earlier pause can settle, as one after the latest could.
