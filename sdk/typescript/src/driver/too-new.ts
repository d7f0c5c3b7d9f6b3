import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";

/** Begins the message of a refusal for a field, or an enum's value, that the node's build does not have. Every release says it so. */
const UNKNOWN_TO_NODE = "the request uses something that this node does not know";

/**
 * Whether a request was refused only because the cluster has yet to be upgraded. The same request can succeed later, so a worker
 * must not record this as an outcome.
 */
export function isTooNew({ code, message, needsFormat }: Refusal): boolean {
  return needsFormat > 0 || (code === Code.INVALID && message.startsWith(UNKNOWN_TO_NODE));
}
