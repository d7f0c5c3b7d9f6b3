package conformance

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Each block is a fifth of the lease, but the timers of all the handlers end in one turn of the event loop.
func TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterAnOutsideAwait(t *testing.T) {
	blockAfter(t, "setTimeout(50)")
}

// One callback resumes all the handlers, so they block within one run of microtasks.
func TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterOneSharedAnswer(t *testing.T) {
	blockAfter(t, "(globalThis.shared ??= setTimeout(200))")
}

// Each handler blocks in a timer's callback, which settles no promise.
func TestTypeScriptKeepsItsLeasesWhileCallbacksBlockThatSettleNoPromise(t *testing.T) {
	blockAfter(t, `new Promise((resolve) => globalThis.setTimeout(() => {
		Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
		setImmediate(resolve);
	}, 50))`)
}

// A module that the process preloads throws in any other thread, as one does that changes the working directory.
func TestTypeScriptKeepsItsLeasesThoughAPreloadFailsInItsThread(t *testing.T) {
	preload := filepath.Join(t.TempDir(), "preload.cjs")
	check(t, os.WriteFile(preload, []byte(`process.chdir(".")`), 0o600))
	blockAfter(t, "setTimeout(50)", "NODE_OPTIONS=--require "+strconv.Quote(preload))
}

func TestTypeScriptWarnsIfItsThreadCannotStart(t *testing.T) {
	said := inTypeScript(t, cluster.Options{Nodes: 1}).run("node", "--input-type=module", "--eval", `
		import { syncBuiltinESMExports } from "node:module";
		import threads from "node:worker_threads";
		import { connect, queue } from "keelson";
		threads.Worker = class extends threads.Worker {
			constructor(_, options) { super("./a-file-that-the-bundle-lacks.js", options); }
		};
		syncBuiltinESMExports();
		const [client, jobs] = [await connect(), queue("jobs")];
		await jobs.push(client, 0, { maxAttempts: 100 });
		await new Promise((resolve) => jobs.consume(client, resolve, { leaseMs: 2000 }));
		process.exit();`)
	if strings.Count(said, "the thread that renews leases") != 1 {
		t.Errorf("one warning was due, but: %s", said)
	}
}

func blockAfter(t *testing.T, promise string, env ...string) {
	said := inTypeScript(t, cluster.Options{Nodes: 1}).run("env", append(env, "node", "--input-type=module", "--eval", `
		import { setTimeout } from "node:timers/promises";
		import { connect, queue } from "keelson";
		const [client, jobs] = [await connect(), queue("jobs")];
		for (let n = 0; n < 16; n++) await jobs.push(client, n, { route: "r", maxAttempts: 1 });
		void jobs.consume(client, async () => {
			await `+promise+`;
			Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
		}, { route: "r", leaseMs: 2000 });
		let info;
		do await setTimeout(100), (info = await jobs.describe(client));
		while (info.ready + info.leased + info.waiting > 0);
		console.log("dead letters:", info.dead);
		process.exit();`)...)
	if !strings.Contains(said, "dead letters: 0\n") {
		t.Errorf("every handler succeeded, but: %s", said)
	}
}

// The process loses its links in a block, and its event loop gets no new one for a whole lease. Its thread has sockets of its own.
func TestTypeScriptKeepsItsLeaseWhileItDialsAnewAfterABlock(t *testing.T) {
	said := inTypeScript(t, cluster.Options{Nodes: 1, Partitions: 1}).run("node", "--input-type=module", "--eval", `
		import { Socket } from "node:net";
		import { setTimeout } from "node:timers/promises";
		import { connect, queue } from "keelson";
		const [dial, sockets, leaseMs] = [Socket.prototype.connect, [], 10_000];
		let cutUntil = 0;
		Socket.prototype.connect = function (...target) {
			sockets.push(this);
			if (performance.now() >= cutUntil) return dial.apply(this, target);
			setImmediate(() => this.destroy(new Error("not yet")));
			return this;
		};
		const [client, jobs] = [await connect(), queue("jobs")];
		await jobs.push(client, 0, { maxAttempts: 1 });
		await new Promise((blocked) => jobs.consume(client, () => {
			Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, leaseMs / 2);
			cutUntil = performance.now() + leaseMs;
			for (const socket of sockets) socket.destroy();
			blocked();
		}, { leaseMs }));
		let info;
		do await setTimeout(100), (info = await jobs.describe(client));
		while (info.leased > 0);
		console.log("dead letters:", info.dead);
		process.exit();`)
	if !strings.Contains(said, "dead letters: 0\n") {
		t.Errorf("the handler succeeded, but: %s", said)
	}
}

// blockingPrelude has work that blocks 16 handlers back to back for 8 s in all, none of which ends or calls the SDK meanwhile.
const blockingPrelude = `
	import { setTimeout } from "node:timers/promises";
	import { connect, queue, runWorker, streams, workflow } from "keelson";
	const client = await connect({ ca: process.argv[1], token: process.argv[2] });
	const numbers = [...Array(16).keys()];
	let [begun, aborted, gathered] = [0, 0];
	const all = new Promise((resolve) => (gathered = resolve));
	async function work(signal) {
		if (++begun === numbers.length) gathered();
		await all;
		await setTimeout(50);
		Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
		await setTimeout(50);
		aborted += signal.aborted;
	}
	async function finish(isDone) {
		while (begun <= numbers.length && !(await isDone())) await setTimeout(100);
		console.log("begun:", begun, "aborted:", aborted);
		process.exit();
	}`

// Under TLS, a second write does not leave before the event loop has turned.
func TestTypeScriptKeepsEachKindOfLeaseThroughALongTurnOfTheEventLoop(t *testing.T) {
	t.Parallel()
	sdk, err := process.TypeScript()
	check(t, err)
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1, Secure: true})
	for kind, program := range map[string]string{
		"jobs": `
			const jobs = queue("jobs");
			for (const n of numbers) await jobs.push(client, n);
			void jobs.consume(client, (_, { signal }) => work(signal), { leaseMs: 7000 });
			await finish(() => jobs.describe(client).then((info) => info.ready + info.leased + info.waiting === 0));`,
		"a group": `
			const events = streams("events/");
			for (const n of numbers) await events.appendAll(client, "s" + n, [n]);
			let handled = 0;
			const options = { streams: numbers.map((n) => "s" + n), leaseMs: 7000 };
			void events.consume(client, "g", (_, { signal }) => work(signal).then(() => handled++), options);
			await finish(() => handled === numbers.length);`,
		// A worker's lease cannot be made longer. So that a crowded machine is not too slow, a short lease has the thread started first.
		"a worker": `
			await queue("first").push(client, 0);
			await new Promise((resolve) => queue("first").consume(client, resolve, { leaseMs: 2000 }));
			const busy = workflow("busy", (run) => run.call("work", ({ signal }) => work(signal)));
			let ended = false;
			void runWorker(client, [busy]);
			void Promise.all(numbers.map((n) => busy.execute(client, "r" + n))).then(() => (ended = true));
			await finish(() => ended);`,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			said := node{t, sdk, c.Nodes[0].Addr}.run("node", "--input-type=module", "--eval", blockingPrelude+program, c.Credentials.CA, c.Credentials.Token)
			if !strings.Contains(said, "begun: 16 aborted: 0\n") {
				t.Errorf("16 handlers were to run once each, but: %s", said)
			}
		})
	}
}

// The process has begun to renew from its thread when it hangs. Its job must still go to another.
func TestATypeScriptProcessThatHangsAfterALongTurnLosesItsLeases(t *testing.T) {
	sdk := inTypeScript(t, cluster.Options{Nodes: 1})
	for i, hang := range []string{"block(Infinity)", "for (;;) await block(10)", "for (;;) await new Promise(process.nextTick), block(10)"} {
		t.Run(hang, func(t *testing.T) {
			t.Parallel()
			node{t, sdk.dir, sdk.addr}.run("node", "--input-type=module", "--eval", `
				import { spawn } from "node:child_process";
				import { once } from "node:events";
				import { setTimeout } from "node:timers/promises";
				import { connect, queue } from "keelson";
				const [client, jobs] = [await connect(), queue("jobs`+strconv.Itoa(i)+`")];
				const block = (ms) => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
				if (process.argv[1]) {
					await jobs.consume(client, async () => {
						console.log("holding");
						await Promise.all(Array.from({ length: 15 }, () => setTimeout(1).then(() => block(40))));
						`+hang+`;
					}, { leaseMs: 300 });
				}
				await jobs.push(client, 0, { maxAttempts: 100 });
				const holder = spawn(process.execPath, [...process.execArgv, "holder"], { stdio: ["ignore", "pipe", "ignore"] });
				try {
					await once(holder.stdout, "data");
					await jobs.pop(client, { signal: AbortSignal.timeout(120_000) });
				} finally {
					holder.kill("SIGKILL");
				}
				process.exit();`)
		})
	}
}

// stopWhileTheThreadConnects stops a member whose thread has a sync to send, and hangs in its connect until openGate is called.
// The clocks skip in place of a long block, so that the lease can be far longer than the test.
const stopWhileTheThreadConnects = `
	import assert from "node:assert";
	import { syncBuiltinESMExports } from "node:module";
	import { setTimeout } from "node:timers/promises";
	import threads from "node:worker_threads";
	import { connect, streams } from "keelson";
	const [gate, leaseMs] = [new Int32Array(new SharedArrayBuffer(12)), 600_000];
	const [BLOCKED, CONNECTING, OPEN] = [0, 1, 2];
	function inThread({ gate, leaseMs, BLOCKED, CONNECTING, OPEN }) {
		const { prototype } = require("node:net").Socket;
		const [now, later, connect] = [process.hrtime.bigint, globalThis.setTimeout, prototype.connect];
		process.hrtime.bigint = () => now() + BigInt((Atomics.load(gate, BLOCKED) * leaseMs * 1e6) / 2);
		globalThis.setTimeout = (then, ms) => later(then, Atomics.load(gate, BLOCKED) ? ms : 10);
		prototype.connect = function (...target) {
			Atomics.store(gate, CONNECTING, 1), Atomics.notify(gate, CONNECTING), Atomics.wait(gate, OPEN, 0);
			return connect.apply(this, target);
		};
	}
	threads.Worker = class extends threads.Worker {
		constructor(source, options) {
			Object.assign(options.workerData, { gate, leaseMs, BLOCKED, CONNECTING, OPEN });
			super("(" + inThread + ")(require('node:worker_threads').workerData);" + source, options);
		}
	};
	syncBuiltinESMExports();
	const openGate = () => (Atomics.store(gate, OPEN, 1), Atomics.notify(gate, OPEN));
	const [client, events, stop] = [await connect(), streams("e/"), new AbortController()];
	await events.appendAll(client, "a", [0]);
	await events.consume(client, "g", async () => {
		await setTimeout(1);
		Atomics.store(gate, BLOCKED, 1);
		assert.notEqual(Atomics.wait(gate, CONNECTING, 0, 60_000), "timed-out");
		for (const clock of [Date, performance]) {
			const now = clock.now.bind(clock);
			clock.now = () => now() + leaseMs / 2;
		}
		stop.abort();
	}, { streams: ["a"], leaseMs, signal: stop.signal });
	const patience = AbortSignal.timeout(60_000);`

// The thread's sync must not make the stopped member a member again.
func TestATypeScriptMemberThatLeavesAfterALongTurnHoldsNoStream(t *testing.T) {
	said := inTypeScript(t, cluster.Options{Nodes: 1}).run("node", "--input-type=module", "--eval", stopWhileTheThreadConnects+`
		const { renewalsEnded } = await import("./dist/src/driver/renewer.js");
		openGate();
		await renewalsEnded(patience);
		patience.throwIfAborted();
		while ((await events.describeGroup(client, "g"))[0].owner) await setTimeout(20, null, { signal: patience });
		console.log("nobody holds it");
		process.exit();`)
	if !strings.Contains(said, "nobody holds it") {
		t.Error(said)
	}
}

// The thread's sync never gets through, as when the node takes no new connections. The member's own connection still works.
func TestATypeScriptMemberThatIsStoppedSavesItsPositionsThoughItsThreadCannotConnect(t *testing.T) {
	inTypeScript(t, cluster.Options{Nodes: 1}).run("node", "--input-type=module", "--eval", stopWhileTheThreadConnects+`
		const isHandedOver = ([{ next, owner }]) => next === 1 && !owner;
		while (!isHandedOver(await events.describeGroup(client, "g"))) await setTimeout(20, null, { signal: patience });
		process.exit();`)
}

// The branches of a parallel step begin in one loop, with no continuation between them. In all they block for longer than a lease.
func TestTypeScriptKeepsItsLeaseWhileBranchesBlockBeforeTheirFirstSteps(t *testing.T) {
	said := inTypeScript(t, cluster.Options{Nodes: 1, Partitions: 1}).run("node", "--input-type=module", "--eval", `
		import { connect, queue, runWorker, workflow } from "keelson";
		const client = await connect();
		// So that a crowded machine is not too slow, a short lease has the thread started first.
		await queue("first").push(client, 0);
		await new Promise((resolve) => queue("first").consume(client, resolve, { leaseMs: 2000 }));
		let plays = 0;
		const finish = () => (console.log("plays:", plays), process.exit());
		const branch = async (run) => {
			Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
			await run.call("quote", () => {});
		};
		const busy = workflow("busy", async (run) => {
			if (++plays > 1) finish();
			await run.parallel("carriers", Array(45).fill(branch));
		});
		void runWorker(client, [busy]);
		await busy.execute(client, "r");
		finish();`)
	if !strings.Contains(said, "plays: 1\n") {
		t.Errorf("the run was to be played once, but: %s", said)
	}
}
