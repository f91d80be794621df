# A late payment settles through its second copy (open)

`late_payment_settles_from_node_copy`. An independent model, testing the second copies, uploaded a payment 8 s after its upload deadline while another gateway was down, and again during a short outage of its shard. It got `pending`, and then a receipt. The escrow was still there, so no money is created; release 0.6.0 settled every late payment during a hold.

**Cause.** A copy has no time of receipt. If its shard withholds it, the replaying gateway reports an unknown age and repeats it, which also admits that gateway's other late packets for about 3 s.

**Why it is open.** No fix was attempted. Without the repetition, a timely `pending` payment would wait for its dead gateway, beyond 30 s. A real fix stores a lower bound of the time of receipt, in the shard's confirmed time, with each copy, and reports that instead of an unknown age.
