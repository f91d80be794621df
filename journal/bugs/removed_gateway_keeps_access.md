# A removed gateway kept its access

`removed_gateway_keeps_access` was found by an independent model, testing the operator's tools. With a copy of `offline/` from before `add-gateway`,
`topology remove` exited with 0, and the nodes still accepted that gateway's deposit.

**Cause.** The command revoked the serial numbers in the local index, even if there were none. Most commands changed the index without saying so.

**Fix.** A removal also revokes the name. The entry is the hexadecimal form of `holder:NAME` in `revoked_certificates`, which each TLS check looks up.
`tls revoke` does the same for a client or a former server. A new server's id is checked against the topology
too. Every command that issues a certificate says that `offline/` has changed.

**Other options and wrong guesses.** A new topology field would be unreadable for 0.6.0. Failing if the index lacks the server would miss a lost
renewal. A server that is still a member is [revoked by generation](revoked_gateway_keeps_renewed_certificate.md), since its readmission could need that very node.

**Test.** `TransportTest.revokeHolder_*` and `OutdatedOperatorFilesTest.revocations_*` failed with the fix disabled. The reproduction was reported to
fail on 0.6.0, and passed in one run with the fix.

**Cost.** One more entry for each revocation, which 0.6.0 servers read and ignore. A revoked name [cannot be used again](reissue_revives_revoked_certificate.md).
