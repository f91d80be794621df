# Relays carry random packets

`relay_flood`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** A flooder with changing identities costs radio bytes, and takes up to half of a relay's store.

**Why it stays open.** A relay cannot verify a packet, which is sealed so that it reveals no payer. That needs an anonymous credential in a
new packet format, and was not attempted. Quotas bound the effect.

**Test.** The expected failure `relay_flood` in `tools/known-issues`.
