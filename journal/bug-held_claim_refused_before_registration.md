# Open: a claim under a revoked key is refused before its payer is registered

`held_claim_refused_before_registration`. Found by an independent model, testing the fixes of restores.

**Symptom.** After a restore and the revocation of the signing key, a seller filed a claim before the bank had repeated its payer's
registration. It got a final 422, and was never listed or paid. A payer whose enrolment was lost has a new key, and qualifies in no order.

**Cause.** Such a claim is held only if the payer's current key has signed the payment, and every refusal is final.

**Status.** Not attempted. Holding it during the recovery period needs the key to be checked again when the operator pays.
