package trials

import (
	"testing"

	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
)

func TestANodeThatCouldReadNothingForAWhileCatchesUp(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 3, Faulty: true})
	load := t.startLoad(clients.Keys, clients.Counters)
	t.progress(load)
	failed := t.Hosts(1)[0]
	heal, err := failed.Impose(t.ctx, fault.Conditions{FailRead: true})
	t.check(err, failed.Kill(), failed.Start(t.ctx)) // A start reads every file.
	t.progress(load)
	t.check(heal(t.ctx), t.AwaitCaughtUp(t.ctx))
	t.judge(load, history.Durable, history.Linearizable)
}
