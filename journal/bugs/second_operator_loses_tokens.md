# A second operator wrote empty token lists

`second_operator_loses_tokens` was found by an independent model, testing the operator's tools. With only the documented files, `add-gateway` wrote a
server that accepted no token, and `rotate-tokens` dropped the tokens in use.

**Cause.** A missing `monitoring-access.json` was read as an empty list.

**Fix.** Both refuse unless that file lists the local metrics token, and say what to copy. The probe token cannot be derived from anything that such
an operator has.

**Test.** `ClusterProvisionerTest.writeTokenLists_*` failed with the fix disabled. The reproduction required success at once. A version that follows
the error's instruction and keeps both checks failed on 0.6.0 and passed with the fix.

**Cost.** These commands need all of `monitoring-tokens/`.
