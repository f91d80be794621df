# A clean reboot with a member down stopped the shard

`reboot_with_member_down`. An independent model, checking recorded histories, rebooted one node while another was down. Payments stayed `pending`, although two intact replicas ran.

**Cause.** A reboot deletes the recovery record, and a recovery waits for all members.

**No general fix exists.** Suppose B and C commit without A, C stops, and B boots from an earlier image. A and B then see the same state as after a mere reboot of B. Trusting an intact directory, as the report suggested, would lose that commit.

**Fix for a clean stop.** A replica that gets SIGTERM while a member does not answer leaves a random token in the memory of one witness, and saves it with its state. The witness confirms the token once, so a copy of the disk cannot resume again. A marker on the disk alone would be copied with an image, and with two witnesses an image could resume twice.

**Tests.** `RestartTest`, for repeated reboots, a reused image and a lost witness. The reproduction fails on 0.6.0 and passes now.

**Cost.** Such a replica needs its witness's answer at its next start even without a reboot, or the unused token would later confirm an old image. So if C is down, B is stopped, A fails, and then B and C start, they wait for A or for `override-recovery`, which loses nothing here.

**Still open** (`power_loss_with_member_down`). After a power loss, or if the other member fails during the reboot, the shard needs that member or the override.
A power loss leaves no time for a token, so the argument above applies. For a clean stop with all members up, suppose that B could resume with either A or C alone. Let C be cut off while B resumes with A and they commit.
Then A stops, and B boots from an image made during its first stop. C has heard nothing, so B resumes with C, and that commit is lost. At most one member can therefore suffice, and the failure of that one stops the shard.

**A lost answer** (`lost_witness_answer_stops_shard`). An independent model, reading the code, suspected that the witness forgot its token when it answered, so one lost answer left the shard waiting for the member that is down. `RestartTest.start_answerOfTheWitnessIsLost_*` confirmed that. A start now uses one random nonce for all its attempts, and the witness repeats its answer for that nonce alone, which no copy of the disk holds.
