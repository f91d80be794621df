# Losing a zone during a move stopped the shard

`zone_loss_during_move_stops_shard`. An independent model, testing operations, stopped a zone while a node in it was being replaced. The shard had no leader.

**Cause.** The old and the new replica both voted for a while, so the zone held two of four votes.

**Fix.** The command publishes one exchange at a time, pairing nodes of one zone. The leader makes it in one joint configuration, once the new replica has caught up. The other two zones are a majority on both sides. Leadership moves to a remaining replica first, because clients look for it only in the topology.

**Test.** `MembershipTest`. The reproduction waited for four members, so it now waits until the new node is one, and passes.

**Cost.** None measured. A shard of one replica still has two members during a move.
