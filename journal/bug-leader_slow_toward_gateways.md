# Open: a leader with a moderate delay toward the gateways stays

`leader_slow_toward_gateways`. An independent model, reading the manual and the journal, listed it.

**Reproduction.** With 120 ms of delay each way on only the gateway's link to the leader, that node still led after 20 payments. All settled, with a median of 0.3 s and a maximum of 0.4 s. When the same link instead dropped packets above 1,500 bytes, the gateway used a relay, 200 payments settled in their first upload, and the leader handed over.

**Cause.** Replicas compare their disks and their links to each other. Of the gateways they learn only whether these need a relay, which takes a ping that is unanswered for 0.4 s.

**Not attempted.** Gateways would have to measure and report their round trips to followers too. The effect is latency far below the promised 30 s.

**Fixed part.** A leader whose [server thread is blocked](bug-blocked_log_output_stops_shard.md) or that [commits nothing](bug-large_frames_dropped_stall_shard.md) is replaced. The single freeze of 1.1 s in [slow-members.md](slow-members.md) was not investigated.
