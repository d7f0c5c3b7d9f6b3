import { Agent, request } from "node:http";
import { PermanentError } from "keelson";

/** Bounds the charges under way. Further ones wait for their turn. */
const MAX_CONNECTIONS = 4000;
const TIMEOUT_MS = 30_000;

/** The code of a final refusal. After any other error, charge again with the same key. */
export const DECLINED = "declined";

/** Gives a function that pays for something, or refunds it, at the gateway at host:port, at most once for each key. */
export function gateway(addr: string, what: "charge" | "refund"): (key: string, reference: string) => Promise<void> {
  const { hostname, port } = new URL(`http://${addr}`);
  const agent = new Agent({ keepAlive: true, maxSockets: MAX_CONNECTIONS, maxFreeSockets: MAX_CONNECTIONS, timeout: TIMEOUT_MS });
  return (key, reference) =>
    new Promise((resolve, reject) => {
      const charge = request(
        { agent, hostname, port, method: "POST", path: `/${what}s`, headers: { "Idempotency-Key": key } },
        (response) => {
          response.resume();
          if (response.statusCode === 200) resolve();
          else if (response.statusCode === 402) reject(new PermanentError("the charge was declined", { code: DECLINED }));
          else reject(new Error(`${what}: ${response.statusCode}`));
        },
      );
      charge.on("error", reject).on("timeout", () => charge.destroy());
      charge.end(reference);
    });
}
