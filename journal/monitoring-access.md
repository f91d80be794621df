# A credential for the monitoring ports

`/health`, `/ready` and `/metrics` were the only routes without a credential by omission, and on a gateway they bind the public
host. Their callers are fixed: Prometheus, load balancers, Kubernetes probes and `offpay` itself. The options were compared on
paper; only the last was built.

| Option | Verdict |
|---|---|
| Bind loopback by default | No remote caller works, so every deployment would undo it. |
| Mutual TLS with a `monitor` role | Encrypts, and reuses revocation. But Kubernetes probes and cloud health checks present no client certificate. |
| Tokens in a document on shard 0 | No files to copy. But a server with an empty disk would refuse the current token while shard 0 is down, which is when monitoring matters most. |
| Token digests in a file of each server | Chosen. It is rotated like `tls-ca.pem`, and depends on nothing that can be down. The port stays unencrypted. |

There are two tokens, because a probe's token ends up in pod specifications and URLs, and should not read payment volumes.

A directory of 0.1.0 has no digests. Leaving such a server open would make the unsafe state the silent default, so it refuses
everything. The upgrade still has no downtime, because old servers ignore the header. A real Prometheus that scraped five servers
every 2 s lost no scrape during a rotation.

## Bugs found

- The metrics client returned any response body as metrics, and a missing series counts as 0. With a 401, `topology remove` would
  have seen an empty spool and removed a gateway with undelivered packets. A refusal is now an error, distinct from "down".
- The JDK's HTTP server reads a request on a pool thread, and the pool had four. Four incomplete requests would have blocked every
  health check. It now has up to 64 threads and a 10 s request timeout. That covers accidents; the port still belongs behind a firewall.
