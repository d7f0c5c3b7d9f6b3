import { readFile } from "node:fs/promises";
import { invalid, messageOf } from "../errors.js";

const CERTIFICATE = /-----BEGIN (?:TRUSTED |X509 )?CERTIFICATE-----[^-]+-----END [A-Z0-9 ]+-----/g;

/** Gives the certificates of a file, however that was saved. Node takes a file in which it finds none without a word. */
export async function readCaFile(path: string): Promise<Buffer> {
  const data = await readFile(path).catch((cause: unknown) => Promise.reject(invalid(`read the CA file: ${messageOf(cause)}`, { cause })));
  // PEM is ASCII, so in UTF-16 of either order every other byte is 0.
  const text = data.toString("latin1").replaceAll("\0", "");
  const certificates = text.match(CERTIFICATE);
  if (!certificates) throw invalid(`the CA file ${path} must hold whole certificates in PEM, at least one`);
  return Buffer.from(certificates.join("\n") + "\n");
}
