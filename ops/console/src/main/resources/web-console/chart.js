import { formatTime } from "./format.js";
import { html, svg } from "./lit-html.js";

/**
 * undefined leaves a gap. A band has no scale: it shades each interval that ends with a value.
 * @typedef {{ label: string, values: (number | undefined)[], isBand?: boolean }} Series
 */

const PLOT = { left: 44, right: 612, top: 10, bottom: 170 };
const MIN_SPAN_MILLIS = 60_000;
const AXIS_FORMAT = new Intl.NumberFormat("en", { notation: "compact" });

/** @type {(series: Series[]) => unknown} */
export function renderLegend(series) {
  return series.map(
    ({ label }, index) => html`<span class="legend series-${index}">${label}</span>`,
  );
}

/** @type {(timesMillis: number[], series: Series[]) => unknown} */
export function renderChart(timesMillis, series) {
  const endMillis = timesMillis.at(-1) ?? Date.now();
  const spanMillis = Math.max(MIN_SPAN_MILLIS, endMillis - (timesMillis[0] ?? endMillis));
  const maxValue = roundAxisLimit(
    Math.max(1, ...series.flatMap(({ values }) => values.map((value) => value ?? 0))),
  );
  /** @param {number} timeMillis */
  const getX = (timeMillis) =>
    PLOT.right - ((endMillis - timeMillis) / spanMillis) * (PLOT.right - PLOT.left);
  /** @param {number} value */
  const getY = (value) => PLOT.bottom - (value / maxValue) * (PLOT.bottom - PLOT.top);
  /** @param {Series} line */
  const createPath = ({ values }) =>
    timesMillis
      .map((timeMillis, index) => {
        const value = values[index];
        const command = values[index - 1] === undefined ? "M" : "L";
        // "h0" makes an isolated point visible.
        return value === undefined ? "" : `${command}${getX(timeMillis)},${getY(value)}h0`;
      })
      .join("");

  /** @param {Series} band */
  const createBandPath = ({ values }) =>
    timesMillis
      .map((timeMillis, index) => {
        const left = getX(timesMillis[index - 1] ?? timeMillis);
        return values[index] === undefined
          ? ""
          : `M${left},${PLOT.top}H${getX(timeMillis)}V${PLOT.bottom}H${left}Z`;
      })
      .join("");

  return html`<svg
    viewBox="0 0 640 194"
    role="img"
    aria-label=${series.map(({ label }) => label).join(" and ")}
  >
    ${[0, maxValue / 2, maxValue].map(
      (value) => svg`
        <path class="grid" d="M${PLOT.left},${getY(value)}H${PLOT.right}" />
        <text x=${PLOT.left - 8} y=${getY(value) + 4} text-anchor="end">${AXIS_FORMAT.format(value)}</text>`,
    )}
    ${[endMillis - spanMillis, endMillis - spanMillis / 2, endMillis].map(
      (timeMillis) => svg`
        <text x=${getX(timeMillis)} y="190" text-anchor="middle">${formatTime(timeMillis)}</text>`,
    )}
    ${series.map((line, index) => (line.isBand ? svg`<path class="band series-${index}" d=${createBandPath(line)} />` : svg`<path class="line series-${index}" d=${createPath(line)} />`))}
  </svg>`;
}

/** @param {number} value */
function roundAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / magnitude) * magnitude;
}
