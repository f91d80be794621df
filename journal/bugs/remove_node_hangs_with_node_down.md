# Removing a leader hung while another member was down

`remove_node_hangs_with_node_down`. An independent model, testing operations, replaced a leader while a follower was down. The command hung.

**Cause.** The dead follower became the preferred leader, and the command waited for the leader to hand over.

**Fix.** A move hands over to a caught-up replica that stays, and continues after at most 15 s. A leader that the topology drops resigns by itself.

**Test.** `InterruptedTopologyChangeTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** One more topology version for each moved leader.
