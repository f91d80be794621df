/** @import { Audit, Overview, Server, Shard } from "./types.js" */
import {
  renderAlert,
  renderBadge,
  renderCard,
  renderFields,
  renderFigure,
  renderPlaceholder,
  renderTable,
  renderWarning,
} from "./components.js";
import { formatAmount, formatCount, formatDateTime, formatEnum } from "./format.js";
import { html, nothing } from "./lit-html.js";
import { renderRejections, renderTrafficCharts, renderTrafficFigures } from "./traffic.js";

/** @param {Overview} overview */
export function listProblems({ audits, audits_confirmed: isConfirmed, problems }) {
  const failedAudits = audits.filter((audit) => audit.violation_count > 0);
  return [
    ...failedAudits.map(
      ({ scope, summary, violation_count: count }) =>
        `the last ${scope} audit failed; violations: ${count}${summary ? `: ${summary}` : ""}`,
    ),
    ...problems,
    ...(isConfirmed ? [] : ["the last audit cannot be read from shard 0"]),
  ];
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  const { servers, shards } = overview.status;
  const problems = listProblems(overview).map((problem) => html`<li>${problem}</li>`);
  return html` ${
      problems.length > 0
        ? renderAlert(
            html`<ul>
              ${problems}
            </ul>`,
          )
        : nothing
    }
    ${renderRedundancy(overview)}
    <div class="figures">${renderTrafficFigures(overview)} ${renderPaymentTotal(overview)}</div>
    <div class="columns">
      ${renderTrafficCharts(overview.samples)} ${renderRejections(overview)}
      ${renderAudits(overview)} ${renderShards(shards, servers)} ${renderServers(servers)}
    </div>`;
}

/** @param {Overview} overview */
function renderRedundancy({ redundancy_notices: notices }) {
  const items = notices.map((notice) => html`<li>${notice}</li>`);
  return items.length > 0
    ? renderCard(
        "Redundancy",
        "Zones at risk, and healing",
        html`<ul>
          ${items}
        </ul>`,
      )
    : nothing;
}

/** @param {Shard} shard */
function countPayments(shard) {
  return Math.max(0, ...Object.values(shard.replicas).map((replica) => replica.payment_count));
}

/** @param {Overview} overview */
function renderPaymentTotal({ payment_count, counted_shard_count, status }) {
  const total = formatCount(payment_count);
  const isComplete = counted_shard_count === status.shards.length;
  return renderFigure(
    "Settled payments",
    isComplete ? total : payment_count > 0 ? `≥ ${total}` : "–",
    "Since the ledger was created",
  );
}

/** @param {Overview} overview */
function renderAudits({ audits, audits_confirmed: isConfirmed, currency }) {
  const [latest] = audits;
  const warning = isConfirmed
    ? undefined
    : renderWarning(
        `Cannot read the last audit: shard 0 does not answer.${latest ? " There may be a newer one than this." : ""}`,
      );
  if (!latest) {
    return renderCard(
      "Last audit",
      nothing,
      warning ?? renderPlaceholder(html`No audit is recorded. Run <code>offpay audit</code>.`),
    );
  }
  const difference =
    BigInt(latest.balance_total) +
    BigInt(latest.escrow_total) -
    (BigInt(latest.deposit_total) - BigInt(latest.withdrawal_total));
  /** @param {import("./types.js").Amount} amount */
  const formatTotal = (amount) =>
    currency ? formatAmount(amount, currency) : `${amount} minor units`;
  const fields = renderFields({
    ...Object.fromEntries(
      audits.map((audit) => [`${formatEnum(audit.scope)} audit`, renderAuditResult(audit)]),
    ),
    Deposits: formatTotal(latest.deposit_total),
    Withdrawals: formatTotal(latest.withdrawal_total),
    Balances: formatTotal(latest.balance_total),
    Escrow: formatTotal(latest.escrow_total),
    Difference: html`<strong>${formatTotal(difference)}</strong>`,
  });
  return renderCard(
    "Last audit",
    `Snapshot ${latest.epoch}, ${formatCount(latest.wallet_count)} wallets`,
    html`${warning}
      <div class="number">${fields}</div>`,
  );
}

/** @param {Audit} audit */
function renderAuditResult(audit) {
  return html`<span class="note">${formatDateTime(audit.time_millis)}</span>
    ${audit.violation_count === 0 ? renderBadge("ok", "Passed") : renderBadge("error", "Failed")}`;
}

/**
 * A node that is ready but gives this console no report may be the leader.
 * @type {(shard: Shard, servers: Server[]) => boolean}
 */
function isLeaderUnknown({ leader_id, placement, replicas }, servers) {
  const silentNames = placement.replicas.filter((id) => !replicas[id]).map((id) => `node-${id}`);
  return (
    leader_id === undefined &&
    servers.some(({ name, problem }) => problem === undefined && silentNames.includes(name))
  );
}

/** @type {(shards: Shard[], servers: Server[]) => unknown} */
function renderShards(shards, servers) {
  const rows = shards.map((shard) => {
    const leader = shard.leader_id === undefined ? undefined : shard.replicas[shard.leader_id];
    return [
      shard.placement.id,
      leader
        ? renderBadge("ok", `node-${shard.leader_id}`)
        : renderBadge("error", isLeaderUnknown(shard, servers) ? "Unknown" : "No leader"),
      shard.placement.replicas
        .filter((nodeId) => nodeId !== shard.leader_id)
        .map((nodeId) => renderFollower(shard, nodeId)),
      leader?.term ?? "–",
      leader ? formatCount(countPayments(shard)) : "–",
      leader ? `${formatCount(leader.outbox_age_millis / 1000)} s` : "–",
    ];
  });
  const leaderCount = shards.filter((shard) => shard.leader_id !== undefined).length;
  const unknownCount = shards.filter((shard) => isLeaderUnknown(shard, servers)).length;
  return renderCard(
    "Shards",
    unknownCount > 0
      ? `The leader of ${unknownCount} of ${shards.length} is unknown`
      : `${leaderCount} of ${shards.length} have a leader`,
    renderTable(
      {
        Shard: "text",
        Leader: "text",
        Followers: "text",
        Term: "number",
        Payments: "number",
        "Outbox age": "number",
      },
      rows,
    ),
  );
}

/** @type {(shard: Shard, nodeId: number) => unknown} */
function renderFollower(shard, nodeId) {
  const replica = shard.replicas[nodeId];
  if (!replica) {
    return renderBadge("error", `node-${nodeId} unreachable`);
  }
  const state = replica.role === "follower" ? "not current" : replica.role;
  return replica.caught_up
    ? renderBadge("neutral", `node-${nodeId}`)
    : renderBadge("warning", `node-${nodeId} ${state}`);
}

/** @param {Server[]} servers */
function renderServers(servers) {
  const rows = servers.map((server) => [
    server.name,
    html`<code>${server.address}</code>`,
    server.zone,
    server.problem === undefined ? renderBadge("ok", "Ready") : renderBadge("error", "Not ready"),
  ]);
  const readyCount = servers.filter((server) => server.problem === undefined).length;
  return renderCard(
    "Servers",
    `${readyCount} of ${servers.length} are ready`,
    renderTable({ Server: "text", Address: "text", Zone: "text", State: "text" }, rows),
  );
}
