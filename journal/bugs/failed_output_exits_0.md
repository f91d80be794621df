# Commands ignored lost output

`failed_output_exits_0`. Found by an independent model, testing hostile environments.

**Symptom.** With standard output on a full disk, commands exited with 0.

**Cause.** Few commands called `checkError`.

**Fix.** The root command checks after every subcommand.

**Test.** `RootCommandTest`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** A closed pipe now gives exit code 1 too.
