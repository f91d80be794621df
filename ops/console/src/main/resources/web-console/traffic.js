/** @import { Counts, Overview, Sample } from "./types.js" */
import { renderChart, renderLegend } from "./chart.js";
import { renderCard, renderFigure, renderTable } from "./components.js";
import { formatCount, formatEnum } from "./format.js";
import { html } from "./lit-html.js";

const FIGURE_SAMPLE_COUNT = 5;
const REJECTION_CAUSES = {
  serial_conflict: "Serial spent twice",
  overspend: "Above the allowance",
  expired: "Made or uploaded too late",
  forged: "Bad signature or allowance",
  tampered: "Damaged packet",
  unknown_payee: "Not this bank's payee",
};

/** @param {Sample[]} allSamples */
export function renderTrafficFigures(allSamples) {
  const samples = allSamples.slice(-FIGURE_SAMPLE_COUNT);
  /** @param {"duration_seconds" | "upload_count" | "payment_count"} field */
  const sumField = (field) => samples.reduce((sum, sample) => sum + sample[field], 0);
  const seconds = sumField("duration_seconds");
  /** @param {number} count */
  const formatRate = (count) => (seconds > 0 ? `${formatCount(count / seconds)}/s` : "–");
  const p99 = findPercentile(sumCounts(samples.map((sample) => sample.latency_buckets)), 0.99);
  const period = `last ${Math.round(seconds)} s`;
  return [
    renderFigure("Uploads", formatRate(sumField("upload_count")), `All copies, ${period}`),
    renderFigure("New payments", formatRate(sumField("payment_count")), `Settled, ${period}`),
    renderFigure(
      "Latency, p99",
      p99 ? `${p99.relation} ${formatCount(p99.boundMillis)} ms` : "–",
      `At the gateways, ${period}`,
    ),
  ];
}

/** @param {Sample[]} samples */
export function renderTrafficCharts(samples) {
  const timesMillis = samples.map((sample) => sample.time_millis);
  const rates = [
    {
      label: "Uploads",
      values: samples.map((sample) => sample.upload_count / sample.duration_seconds),
    },
    {
      label: "New payments",
      values: samples.map((sample) => sample.payment_count / sample.duration_seconds),
    },
  ];
  const latencies = [99, 50].map((percent) => ({
    label: `p${percent}`,
    values: samples.map(
      (sample) => findPercentile(sample.latency_buckets, percent / 100)?.boundMillis,
    ),
  }));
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
export function renderRejections({ samples, verdict_counts: totals }) {
  const recent = sumCounts(samples.map((sample) => sample.verdict_counts));
  const rows = Object.entries(REJECTION_CAUSES).map(([outcome, meaning]) => [
    html`${formatEnum(outcome)} <span class="note">${meaning}</span>`,
    formatCount(recent[outcome] ?? 0),
    totals[outcome] === undefined ? "–" : formatCount(totals[outcome]),
  ]);
  return renderCard(
    "Rejections",
    "Copies answered from a cache are not counted",
    renderTable(
      { Cause: "text", "Charted period": "number", "Since gateway start": "number" },
      rows,
    ),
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
 * Returns the bound of the bucket that holds a percentile, or undefined if there was no request.
 * @param {Counts} buckets cumulative counts by upper bound in seconds
 * @param {number} fraction
 */
function findPercentile({ "+Inf": requestCount, ...finiteBuckets }, fraction) {
  if (!requestCount) {
    return undefined;
  }
  const bounds = Object.keys(finiteBuckets);
  const upperBounds = bounds.filter(
    (bound) => (finiteBuckets[bound] ?? 0) >= fraction * requestCount,
  );
  return upperBounds.length > 0
    ? { relation: "≤", boundMillis: 1000 * Math.min(...upperBounds.map(Number)) }
    : { relation: ">", boundMillis: 1000 * Math.max(...bounds.map(Number)) };
}
