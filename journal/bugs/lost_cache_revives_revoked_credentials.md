# A lost cache revived revoked credentials

`lost_cache_revives_revoked_credentials`. Found by an independent model, testing untried leads.

**Symptom.** In its first second, a gateway with an empty disk accepted a revoked operator and signed with a revoked key.

**Cause.** It served from the documents of `init`; see [the default policy](empty_gateway_changes_phone_currency.md).

**Fix.** `RevocationGuard` admits no API request before the keys and the topology are confirmed, and decisions are spooled instead of
signed. The scrubber also replaces an older cache after a failed write.

**Attempts and alternatives.** The first version guarded the APIs and left the receipts.

**Test.** `DocumentWatcherTest.findConfirmed_*` covers the confirmation, and `PacketPipelineTest.uploadPackets_keysNotConfirmed*` the receipts. Reproduction with real
processes: it failed on 0.6.0 and passes now.

**Cost and limits.** An upload just after a start can be `pending`.

Nodes that had lost their caches too still confirmed the initial keys and topology, until [a later fix](revocation_misses_cut_off_nodes.md).
