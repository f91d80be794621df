# A corrected clock emptied a relay

`relay_drops_packets_after_clock_reset`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A depot that had one contact under an old date dropped all packets when its clock was corrected.

**Cause.** Retention was measured by the device's clock alone, and a forward step looks like elapsed time.

**Options.** Counting a bounded step between maintenance runs needs a stored time of the last run, or a relay that is opened for each
command never ages anything. Confirming the age by a verdict's time fails for a packet that arrived under the wrong clock. Neither was
built.

**First fix.** Age took a packet out of every quota, and let a new packet replace it once the store was full. The promise P8 was reworded to allow
deletion "by age". A model that compared this with the text of 0.6.0 found that it still broke the promise, in both wallets: with a full store and a clock that is
ahead, any peer's packet displaced an undecided one. The web wallet did so for packets past their drop day by its own clock.

**Fix.** A relay deletes a packet only on the bank's word: a verdict on it, or a time that the bank has stated and that is past the packet's drop day.
The second kind is no loss under P2, because the upload deadline has then passed. A full store refuses new packets, which stay with their senders. A damaged record
still ends a relay's log. That is a fault of one disk, which neither a peer nor a clock can cause, and payer and payee keep their own packets.

**Test.** `RoutingTest.maintenance_slowClockCorrected_keepsEveryPacket` failed on 0.6.0. `RoutingTest.addBundle_fullStoreAndMovedClock_replacesNoPacket` and
`importBundle_fullStoreAndFastClock_replacesNoPacket` in `relay.test.js` failed with the first fix. They replace two cases that required the drop by the clock. The reproduction passes.

**Cost.** A relay without coverage holds and offers an undecided packet until its drop day instead of for 3 days. [Random packets](relay_flood.md) with a distant drop day stay until the relay
uploads them or gets their verdicts from a peer.
