# A phone that had never sold took a relay's outdated deny list

`new_seller_takes_stale_deny_list`. Found by an independent model, testing the fix of `stale_deny_list_replaces_current`.

**Symptom.** A phone that had never requested a payment synchronized after a payer's activation, met a relay with the list of the freeze, and declined
that payer in its first sale.

**Cause.** Such a phone synchronizes by datagram, whose status has the list's checksum and not its date.

**Attempts and wrong guesses.** Taking the bank's time for the date made sellers accept frozen payers during an outage. We then believed that the date needs a
new version of the datagram. It does not: an answer has the field `updates`, which was always empty in a datagram, and which phones of 0.6.0 parse on
both transports, ignoring unknown keys.

**Fix.** The answer to a datagram has the date of the gateway's list in `updates`, and the phone pads its request for it. The thief of a sealing key can forge
such an answer, so that date lapses when the token's key is revoked. A phone of 0.6.0 does not pad for it, and the gateway then omits it before it
would omit that phone's next token. The web wallet sends no datagrams, and takes lists only from gateways.

**Test.** `DenyListStoreTest.addDenyList_afterAStatusInADatagram_*` failed without the fix. `SyncMessageTest.datagram_paddedForAStatus_*` covers a real gateway, and
`DatagramTokenTest.shortenTo_requestNotPaddedForUpdates_*` the older phones. The reproduction with real processes failed before and passes.

**Cost.** 44 bytes in each answer with a status, and up to 48 of padding in its request.
