# Gateway roles

In 0.5.0 every gateway's certificate admitted every command, so any of thirty hosts on the internet could deposit money, change the policy
and replace a wallet's key.

| Question | Chosen | Rejected |
|---|---|---|
| Where the role is | The certificate's subject. It also selects the listeners. | The topology alone: a node's copy can be stale, and a stolen certificate would regain rights with a later change. |
| How nodes check | A list of permitted request types, checked before the request is parsed | A list of forbidden ones, which the next new command would miss |
| A default for several hosts | The last gateway serves the bank API only | Both roles on one gateway, which leaves full rights on the internet |
| The topology's format | An optional `role`, absent for both | A required field, which 0.5.0 could not read during an upgrade |

Listing the types was not enough. `EnrolKey`, which the public API needs, replaced the key of any wallet whose current version it named; only
the gateway checked that the wallet had none. From entry format 4 the shard checks it.

Withholding keys from a public gateway gains nothing: it opens packets, signs verdicts and allowances, and verifies addresses and enrolment codes. It can
also still move money between wallets, because nodes verify no signatures. Doing so on three replicas would cost several times the nodes' whole CPU budget.

`tls revoke-superseded` used to read each gateway's certificate from its bank listener. A public gateway has none, and its public listener may
show an external certificate, so it reports its serial number as a metric.
