// Prints the least of three times, in ms, that a build takes to consume the stream.
import { execFileSync } from "node:child_process";
import { openSync } from "node:fs";

const times = [1, 2, 3].map((n) => {
  const began = Date.now();
  const stdio = ["ignore", process.env.CONTROL ? openSync("lines", "w") : "pipe", "inherit"];
  execFileSync(process.argv[2], ["stream", "consume", `${process.pid}-${n}`, "events", "--limit", "30000"], { stdio, maxBuffer: 1 << 24 });
  return Date.now() - began;
});
console.log(`${Math.min(...times)}`);
