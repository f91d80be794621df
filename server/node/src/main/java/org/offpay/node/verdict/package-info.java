/**
 * Turns unverified payments into signed verdicts on a shard's leader, behind deduplication, so that
 * each payment is verified once and signed once.
 *
 * <pre>
 * call ─▶ DecisionTable ── hit, signed ─────────────────────────────────────▶ answer
 *            │  └───────── hit, unsigned ───────────────────────────┐           ▲
 *            └─ miss ─▶ join a copy in progress, or                 ▼           │
 *                       SignatureScheduler ─▶ archive or log ──────▶ sign ─▶ store
 * </pre>
 *
 * <p>{@link org.offpay.node.verdict.VerdictService} runs that path for one replica. {@link
 * org.offpay.node.verdict.DecisionLoader} fills the table on every replica, so that a new leader
 * only has to sign. Nothing here is replicated state: an empty table costs time and changes no
 * answer. Cryptography runs only on the node's crypto threads.
 */
package org.offpay.node.verdict;
