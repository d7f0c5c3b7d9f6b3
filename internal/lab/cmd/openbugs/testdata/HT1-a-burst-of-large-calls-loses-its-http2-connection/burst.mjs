// Prints how many puts failed.
import http2 from "node:http2";

const connection = http2.connect(`http://${process.env.KEELSON_ADDR}`, { maxSessionMemory: 500 }).on("error", () => {});
const headers = { ":method": "POST", ":path": "/keelson.v1.Keys/Put", "content-type": "application/json" };
const put = (value) =>
  new Promise((resolve) => {
    let status;
    const request = connection.request(headers).on("response", (response) => (status = response[":status"]));
    request.on("error", () => {}).on("close", () => resolve(status === 200));
    request.resume().end(JSON.stringify({ key: `k${Math.random()}`, value }));
  }).catch(() => false);

await put(""); // The client now knows the node's limits.
const lot = Number(process.argv[2]);
let failed = 0;
for (let sent = 0; sent < 1000; sent += lot) {
  const results = await Promise.all(Array.from({ length: lot }, () => put("aGkh".repeat(15_000))));
  failed += results.filter((ok) => !ok).length;
}
console.log(failed);
connection.destroy();
