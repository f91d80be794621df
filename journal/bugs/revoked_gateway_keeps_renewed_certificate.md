# A revoked gateway kept its renewed certificate

`revoked_gateway_keeps_renewed_certificate`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** With an `offline/` from before a renewal, `tls revoke gateway-1` exited with 0, and the gateway still deposited and received rotated keys.

**Cause.** A server in the topology was revoked only by the serial numbers in `offline/`, because revoking its name is permanent.

**Fix.** A certificate has a generation, in the bits of its serial number from 128 on. All earlier certificates have generation 0. `tls revoke` of a
member revokes its current generation, and `tls renew` issues the first unrevoked one. A renewal that knows only an outdated topology gets a revoked
generation, which fails safely.

**Other options.** Refusing the command would break a documented step. A cutoff time would trust the clocks of operators' hosts. A list of exempt serial
numbers would need shard 0 for a readmission, and so possibly the revoked node itself.

A suspicion that the tools of 0.6.0 drop such entries was wrong: their code only appends to the list.

**Test.** `OutdatedOperatorFilesTest.revoke_member*`. The reproduction failed before the fix and passes now.

**Cost.** One more entry for each such revocation, which 0.6.0 servers ignore. Serial numbers of later generations have more than 32 digits.
