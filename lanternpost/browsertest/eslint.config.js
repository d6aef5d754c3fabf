// Lints the JavaScript of the whole tip line, so it is run from the folder above.
import js from "@eslint/js";
import globals from "globals";

// These are spared, as they are in tsconfig.json.
const older = [
  "browsertest/{bench,stage,visitor,web,door.test,editors.test,link.test,tip.test}.js",
  "desk/screens/static/desk.js",
  "source/page/guard.js",
  "source/screens/live.js",
  "source/site/static/{disk,page,store,worker}.js",
];

/** @type {import("eslint").Linter.Config[]} */
export default [
  { ignores: older },
  js.configs.recommended,
  { languageOptions: { sourceType: "script", globals: globals.browser }, rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error" } },
  { files: ["browsertest/*.js"], languageOptions: { sourceType: "module", globals: globals.node } },
];
