// The node's JSON API, as docs/http.md describes it. Zero fields are left out, and 64-bit numbers come as strings.

import { word } from "./format.js";

const rights = ["monitor", "read", "write", "worker", "admin"];
// A node gives up on a call after 10 s. One that is silent for longer than this is frozen or cut off.
const patienceMs = 15_000;

export const session = {
  get token() {
    return sessionStorage.token;
  },
  // What Tokens/WhoAmI said, or null before signing in.
  rights: null,
  // The id of the cluster that answered last.
  cluster: null,
  // The node's time at its last answer, in whole seconds.
  clockMs: 0,
  // Called when the token has been revoked or has expired, and when another cluster answers, as after a restore.
  onlapse() {},
};

export function signIn(token) {
  sessionStorage.token = token;
}

export function signOut() {
  sessionStorage.clear();
  session.rights = null;
}

export async function whoAmI(signal) {
  session.rights = await call("Tokens/WhoAmI", {}, "default", signal);
}

// lacks says why the token cannot do what needs a right, or "" if it can. It only spares the user a refusal: the node judges.
export function lacks(right) {
  const has = word(session.rights.right);
  return rights.indexOf(has) < rights.indexOf(right) ? `needs a token with the ${right} right, and yours has ${has}` : "";
}

// A header carries bytes, one for each character.
export const latin1 = (text) => Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join("");

// sentence leaves out what is for programs: that the node's time ran out, the code and the outcome.
function sentence(message) {
  const text = message.replace(/^context deadline exceeded, after: | \(\w+, (not applied|outcome unknown)\)$/g, "");
  return `${text[0].toUpperCase()}${text.slice(1)}.`;
}

// A session's header ends with its cluster's id. What a page remembers of another cluster may have been lost.
function noteCluster(response) {
  const known = session.cluster;
  session.cluster = response.headers.get("Keelson-Session")?.split("@")[1] ?? known;
  if (known && known !== session.cluster) session.onlapse();
}

// call throws an Error with the stable code, with whether the request may have been applied all the same, and with the refusal's other fields.
export async function call(method, request, namespace, leaving) {
  const signal = AbortSignal.any([leaving, AbortSignal.timeout(patienceMs + (request.waitMs ?? 0))]);
  if (/^ | $/.test(namespace)) throw new Error("HTTP cannot name a namespace that begins or ends with a space.");
  const headers = { "Content-Type": "application/json", "Keelson-Namespace": latin1(namespace), "Keelson-Session": "new" };
  if (session.token) headers.Authorization = `Bearer ${latin1(session.token)}`;
  const json = JSON.stringify(request, (_, value) => value ?? undefined); // The API refuses null, which is what a page reads for a parameter that its address lacks.
  let response, body;
  try {
    response = await fetch(`../keelson.v1.${method}`, { method: "POST", headers, body: json, signal });
    body = await response.json();
    if (response.status >= 500 && !response.headers.has("Keelson-Code")) throw body; // A gateway may have passed the request on.
  } catch {
    throw Object.assign(new Error(`No answer from ${location.host}. Any other node serves the same console.`), { unknown: true });
  }
  noteCluster(response);
  session.clockMs = Date.parse(response.headers.get("Date")) || Date.now();
  if (response.ok) return body;
  const code = response.headers.get("Keelson-Code");
  if (code === "unauthenticated" && session.rights) {
    session.rights = null;
    session.onlapse();
  }
  const unknown = response.headers.get("Keelson-Outcome") === "unknown";
  throw Object.assign(new Error(sentence(body.message ?? body.code)), { code, unknown, refusal: body.details?.[0]?.debug });
}

// unlessAbsent gives null in place of not_found.
export const unlessAbsent = (answer) => answer.catch((error) => (error.code === "not_found" ? null : Promise.reject(error)));

// hasFormat13 tries a filter that needs it, since a token for one namespace cannot read the cluster's layout.
export const hasFormat13 = (page) => page.call("Workflows/List", { owesCompensation: true, createdBeforeMs: "1", limit: 1 })
  .then(() => true, (error) => (error.code === "invalid" ? false : Promise.reject(error)));
