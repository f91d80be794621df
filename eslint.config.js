import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/"] },
  js.configs.recommended,
  {
    rules: {
      eqeqeq: "error",
      "no-shadow": "error",
      "no-var": "error",
      "prefer-const": "error",
      "max-lines": ["error", 500],
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
          property,
          message: "Text must never be parsed as HTML.",
        })),
      ],
    },
  },
  { files: ["*/*/src/**/resources/**"], languageOptions: { globals: globals.browser } },
  { files: ["*/*/src/test/js/**"], languageOptions: { globals: globals.node } },
];
