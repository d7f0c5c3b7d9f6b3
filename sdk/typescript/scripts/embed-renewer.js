// Runs after tsc. It puts the code of the thread that renews leases into a string, which any bundler passes on as it is.

import { writeFileSync } from "node:fs";
import { buildSync } from "esbuild";

const entryPoints = ["dist/src/driver/renewer-thread.js"];
const { outputFiles } = buildSync({ entryPoints, bundle: true, minify: true, platform: "node", target: "node20", write: false });
writeFileSync("dist/src/driver/renewer-source.js", `export const RENEWER_SOURCE = ${JSON.stringify(outputFiles[0].text)};\n`);
