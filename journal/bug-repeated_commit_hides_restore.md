# Open: a repeated feed commit ends `cursor_lost`

`repeated_commit_hides_restore`. Found by an independent model, testing restores.

**Symptom.** After a restore, a consumer's two lost commits were repeated. The first ended its suspension, and it then booked 110.00 for a
balance of 60.00.

**Cause.** A commit of a cursor that is not lost counts as proof that the consumer holds no lost event, which is false for a repeated one.

**Status.** Not attempted. The manual now excludes commits from the repetition. Accepting only `resume_cursor` would break consumers that
resume where `cursor_lost` told them; suspending again at the commit of a lost cursor needs a new ledger command.
