# A restore applied the default margin

A bank with a margin of 72 hours was restored with `--grace-period=0s`. Its expiry time then moved to 24 hours behind the cursor, while `expiry show` printed a margin of 3 days.
In a bank that is older than its margin, that expires two days' allowances early, for good.

**Cause.** A restored shard accepts the margin of any policy version. A node that had not read the policy yet offered the default as version 0.

**Fix.** A node offers no margin until shard 0 has confirmed the policy. The shard keeps that of the backup meanwhile.

**Test.** `PolicyMarginTest`.
