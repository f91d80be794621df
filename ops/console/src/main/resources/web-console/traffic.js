/** @import { Series } from "./chart.js" */
/** @import { Counts, Overview, Sample } from "./types.js" */
import { renderChart, renderLegend } from "./chart.js";
import { renderCard, renderFigure, renderTable } from "./components.js";
import { formatCount, formatEnum } from "./format.js";
import { html } from "./lit-html.js";

const FIGURE_SAMPLE_COUNT = 5;
const FRAUD_OUTCOMES = ["serial_conflict", "overspend"];
const REJECTION_CAUSES = {
  serial_conflict: "Serial spent twice",
  overspend: "Above the allowance",
  expired: "Made or uploaded too late",
  forged: "Bad signature or allowance",
  tampered: "Damaged packet",
  unknown_payee: "Not this bank's payee",
};

/**
 * Marks a sum as unknown if none of its sources has reported, and as a lower bound if only some have.
 * @type {(text: string, reportedCount: number, sourceCount: number) => string}
 */
function formatPartialSum(text, reportedCount, sourceCount) {
  if (reportedCount === 0) return "–";
  return reportedCount < sourceCount ? `≥ ${text}` : text;
}

/** @param {Overview} overview */
export function renderTrafficFigures({
  samples: allSamples,
  status,
  gateway_count,
  silent_gateway_count,
  counted_shard_count,
}) {
  const samples = allSamples.slice(-FIGURE_SAMPLE_COUNT);
  /** @param {"duration_seconds" | "upload_count" | "payment_count" | "undecided_count"} field */
  const sumField = (field) => samples.reduce((sum, sample) => sum + sample[field], 0);
  const seconds = sumField("duration_seconds");
  /** @param {number} count */
  const formatRate = (count) => (seconds > 0 ? `${formatCount(count / seconds)}/s` : "–");
  const buckets = sumCounts(samples.map((sample) => sample.latency_buckets));
  const undecidedCount = sumField("undecided_count");
  const p99 = findPercentile(buckets, undecidedCount, 0.99);
  const period = `last ${Math.round(seconds)} s`;
  const uploadRate = formatPartialSum(
    formatRate(sumField("upload_count")),
    gateway_count - silent_gateway_count,
    gateway_count,
  );
  const paymentRate = formatPartialSum(
    formatRate(sumField("payment_count")),
    counted_shard_count,
    status.shards.length,
  );
  return [
    renderFigure("Uploads", uploadRate, `All copies, ${period}`),
    renderFigure("New payments", paymentRate, `Settled, ${period}`),
    renderFigure(
      "Latency, p99",
      p99 ? `${p99.relation} ${formatCount(p99.boundMillis)} ms` : "–",
      undecidedCount > 0
        ? `${formatCount(undecidedCount)} requests got no verdict, ${period}`
        : `Until the verdict, ${period}`,
    ),
  ];
}

/** @param {Sample[]} samples */
export function renderTrafficCharts(samples) {
  const timesMillis = samples.map((sample) => sample.time_millis);
  const rates = [
    {
      label: "Uploads",
      values: samples.map((sample) =>
        sample.gateway_count > 0 ? sample.upload_count / sample.duration_seconds : undefined,
      ),
    },
    {
      label: "New payments",
      values: samples.map((sample) =>
        sample.shard_count > 0 ? sample.payment_count / sample.duration_seconds : undefined,
      ),
    },
  ];
  /** @type {Series[]} */
  const latencies = [99, 50].map((percent) => ({
    label: `p${percent}`,
    values: samples.map(
      (sample) =>
        findPercentile(sample.latency_buckets, sample.undecided_count, percent / 100)?.boundMillis,
    ),
  }));
  latencies.push({
    label: "No verdict",
    values: samples.map((sample) =>
      sample.gateway_count === 0 || sample.undecided_count > 0 ? 0 : undefined,
    ),
    isBand: true,
  });
  return [
    renderCard("Traffic per second", renderLegend(rates), renderChart(timesMillis, rates)),
    renderCard(
      "Upload latency, bucket bound in ms",
      renderLegend(latencies),
      renderChart(timesMillis, latencies),
    ),
  ];
}

/** @param {Overview} overview */
export function renderRejections({
  samples,
  verdict_counts: totals,
  status,
  gateway_count,
  silent_gateway_count,
  counted_shard_count,
}) {
  /** @type {(count: number, outcome: string) => string} */
  const formatSum = (count, outcome) =>
    FRAUD_OUTCOMES.includes(outcome)
      ? formatPartialSum(formatCount(count), counted_shard_count, status.shards.length)
      : formatPartialSum(formatCount(count), gateway_count - silent_gateway_count, gateway_count);
  const recent = sumCounts(samples.map((sample) => sample.verdict_counts));
  const rows = Object.entries(REJECTION_CAUSES).map(([outcome, meaning]) => [
    html`${formatEnum(outcome)} <span class="note">${meaning}</span>`,
    formatSum(recent[outcome] ?? 0, outcome),
    totals[outcome] === undefined ? "–" : formatSum(totals[outcome], outcome),
  ]);
  return renderCard(
    "Rejections",
    "The first two count each payment once. The rest count packets, since each gateway's start",
    renderTable({ Cause: "text", "Charted period": "number", Total: "number" }, rows),
  );
}

/** @param {Counts[]} countsList */
function sumCounts(countsList) {
  /** @type {Counts} */
  const sums = {};
  for (const [key, count] of countsList.flatMap((counts) => Object.entries(counts))) {
    sums[key] = (sums[key] ?? 0) + count;
  }
  return sums;
}

/**
 * Returns the bound of the bucket that holds a percentile, or undefined if that is unknown. A
 * request without a verdict counts as slower than every bound.
 * @param {Counts} buckets cumulative counts by upper bound in seconds
 * @param {number} undecidedCount
 * @param {number} fraction
 */
function findPercentile({ "+Inf": requestCount, ...finiteBuckets }, undecidedCount, fraction) {
  if (!requestCount || undecidedCount > (1 - fraction) * requestCount) {
    return undefined;
  }
  const bounds = Object.keys(finiteBuckets);
  const upperBounds = bounds.filter(
    (bound) => (finiteBuckets[bound] ?? 0) - undecidedCount >= fraction * requestCount,
  );
  return upperBounds.length > 0
    ? { relation: "≤", boundMillis: 1000 * Math.min(...upperBounds.map(Number)) }
    : { relation: ">", boundMillis: 1000 * Math.max(...bounds.map(Number)) };
}
