# A corrected clock emptied a relay

`relay_drops_packets_after_clock_reset`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A depot that had one contact under an old date dropped all packets when its clock was corrected.

**Cause.** Retention was measured by the device's clock alone, and a forward step looks like elapsed time.

**Options.** Counting a bounded step between maintenance runs needs a stored time of the last run, or a relay that is opened for each
command never ages anything. Confirming the age by a verdict's time fails for a packet that arrived under the wrong clock. Neither was
built.

**Fix.** Age no longer drops a packet. It takes the packet out of every quota, and lets a new packet replace it once the store is physically
full. Admission and the bound on memory are as before. A wrong clock can thus cost a carried copy only in a full store.

**Test.** `RoutingTest.maintenance_slowClockCorrected_keepsEveryPacket` failed before the fix. Two cases of that class required the drop by
the clock alone; they now require the replacement in a full store, at the same times. The reproduction now passes.

**Cost.** A relay without coverage holds and offers an undecided packet until its drop day instead of for 3 days.
