// ConsoleServer serves lit-html.js beside these files.
export * from "lit-html";
