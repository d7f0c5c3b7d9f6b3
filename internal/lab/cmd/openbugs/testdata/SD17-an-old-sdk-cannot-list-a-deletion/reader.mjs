// A status page on the SDK of format 12.
import { connect } from "./old/dist/src/index.js";

const client = await connect();
try {
  const ids = [];
  for await (const { id } of client.bulks.list()) ids.push(id);
  console.log("listed", ids.join(" "));
} catch (error) {
  console.log(String(error));
}
await client.close();
