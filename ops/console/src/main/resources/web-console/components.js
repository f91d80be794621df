import { html } from "./lit-html.js";

/** @type {(title: string, note: unknown, content: unknown) => unknown} */
export function renderCard(title, note, content) {
  return html`<section class="card" aria-label=${title}>
    <header>
      <h2>${title}</h2>
      <span class="note">${note}</span>
    </header>
    ${content}
  </section>`;
}

/** @type {(label: string, value: string, note: string) => unknown} */
export function renderFigure(label, value, note) {
  return html`<section class="card figure" aria-label=${label}>
    <h2>${label}</h2>
    <strong>${value}</strong><span class="note">${note}</span>
  </section>`;
}

/** @type {(severity: "ok" | "warning" | "error" | "neutral", text: string) => unknown} */
export function renderBadge(severity, text) {
  return html`<span class="badge ${severity}">${text}</span>`;
}

/** @type {(content: unknown) => unknown} */
export function renderAlert(content) {
  return html`<div class="alert error" role="alert">${content}</div>`;
}

/** @type {(content: unknown) => unknown} */
export function renderWarning(content) {
  return html`<div class="alert warning" role="note">${content}</div>`;
}

/** @type {(content: unknown) => unknown} */
export function renderPlaceholder(content) {
  return html`<p class="placeholder">${content}</p>`;
}

/** @type {(columns: Record<string, "text" | "number">, rows: unknown[][]) => unknown} */
export function renderTable(columns, rows) {
  const types = Object.values(columns);
  if (rows.length === 0) {
    return renderPlaceholder("None");
  }
  return html`<table>
    <thead>
      <tr>
        ${Object.entries(columns).map(([title, type]) => html`<th class=${type}>${title}</th>`)}
      </tr>
    </thead>
    <tbody>
      ${rows.map(
        (cells) =>
          html`<tr>
            ${cells.map((cell, index) => html`<td class=${types[index]}>${cell}</td>`)}
          </tr>`,
      )}
    </tbody>
  </table>`;
}

/** @type {(valuesByLabel: Record<string, unknown>) => unknown} */
export function renderFields(valuesByLabel) {
  return html`<dl>
    ${Object.entries(valuesByLabel).map(
      ([label, value]) =>
        html`<dt>${label}</dt>
          <dd>${value}</dd>`,
    )}
  </dl>`;
}
