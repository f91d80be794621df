# Roles, actors and reasons

## Problem

A help desk needed an operator's certificate, and no record said who had made a deposit.

## Roles

A role is the certificate's `OU`, as before, and each endpoint names the one role beside `operator` that may call it. Someone with two jobs has two
certificates. A table of permissions in a cluster document would allow any mix, but would make each request's check depend on a document that can be stale.
Every role reads everything, because the console and each command's lookups need that. Nodes give the three banking roles an auditor's rights alone, so
they can write only through a gateway, which sets their name.

## Recording the actor

| Option | Why not |
|---|---|
| An access log on the gateway | Not atomic with the write, not replicated, and it cannot tell the applied attempt from its repetitions |
| A further component in each of 14 commands | Some commands' encodings are their idempotency keys or are stored as open writes, and a replica of 0.7.0 would stop at the longer array |
| One wrapper, `Attributed`, around the unchanged command (chosen) | It needs entry format 6, and the inner command is decoded separately |

While the wrapper is applied, each record that the shard appends gets a note. A repetition or a refusal appends none, so it needs no rule of its own.
The wrapper admits only listed commands: permissions and snapshot epochs are checked on the outer command, and would otherwise be bypassed.
Key and device changes had no event to hold a note, and got account events.

The reason began as a field of the transfer's body. It became a query parameter of every write, because some have no body, and
others have bodies that are compared between attempts.

## Not done

The policy and enrolment codes have no event, so only the gateway's log has their actor. An operator can still call a node directly, without a name.

