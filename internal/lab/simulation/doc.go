// Package simulation runs a whole cluster in a virtual.World: the real partition, replica, view, store
// and log code, under clients, workers and faults that one seed decides. The clients write down all
// that they send and hear, and are held to the six promises:
//
//  1. An acknowledged write survives any minority of crashes.
//  2. Keys are linearizable, and stale reads never go back.
//  3. Every reader sees a stream in the same order, with no gaps.
//  4. A recorded step never runs again, and its effects apply once, with its result.
//  5. A job has one live lease holder, and never reappears after its ack.
//  6. An old or empty disk catches up before it votes or answers.
//
// Run, in run.go, is the order of a run. The rest falls into four parts:
//
//   - Servers: server.go, replicas.go and hosted.go stand in for package node, and link.go for its gateway.
//   - Clients: client.go and task.go stand in for the driver, and worker.go, activation.go and step.go for a worker.
//     Its steps are run by the real machine of package steps.
//   - Workloads, each with its record and its checks: keys.go, streams.go, retention.go, jobs.go, runs.go, carts.go, tenders.go,
//     limits.go, waits.go, bulks.go, backups.go and replays.go.
//   - Trouble: nemesis.go draws from faults.go and faults_disk.go, and from the changes of shape in operator.go.
//
// All chance comes from one source. So a change that adds, drops or reorders a draw gives every seed another story.
//
// journal/design/simulator.md says what it covers, and what it cannot see.
package simulation
