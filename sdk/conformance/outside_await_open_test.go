//go:build open

package conformance

import (
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
)

// YY3: each block is a fifth of the lease, but the timers of all the handlers end in one turn of the event loop.
func TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterAnOutsideAwait(t *testing.T) {
	said := inTypeScript(t, cluster.Options{Nodes: 1}).run("node", "--input-type=module", "--eval", `
		import { setTimeout } from "node:timers/promises";
		import { connect, queue } from "keelson";
		const [client, jobs] = [await connect(), queue("jobs")];
		for (let n = 0; n < 16; n++) await jobs.push(client, n, { route: "r", maxAttempts: 1 });
		void jobs.consume(client, async () => {
			await setTimeout(50);
			Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
		}, { route: "r", leaseMs: 2000 });
		let info;
		do await setTimeout(100), (info = await jobs.describe(client));
		while (info.ready + info.leased + info.waiting > 0);
		console.log("dead letters:", info.dead);
		process.exit();`)
	if !strings.Contains(said, "dead letters: 0\n") {
		t.Errorf("every handler succeeded, but: %s", said)
	}
}
