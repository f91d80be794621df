# Two order references were one without a UTF-8 locale

`order_references_collide_in_c_locale`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** Under `LC_ALL=C`, `--order Müller` and `--order Möller` named the same order.

**Cause.** Java 17 decodes each non-ASCII byte of an argument as U+FFFD in that locale.

**Fix.** The launcher selects `C.UTF-8` in place of C or POSIX on Linux, and the wallet refuses a reference with U+FFFD.

**Test.** `OrderTest.requestPayment_undecodedReference_isRefused` failed before the fix.

**Cost.** An order that is open under such a reference is not found by it after the upgrade.
