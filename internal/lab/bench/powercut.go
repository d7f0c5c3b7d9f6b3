package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

func (r *run) checkPowerCut() error {
	switch {
	case r.PowerCut && r.Addr != "":
		return errors.New("the benchmark can cut the power only of nodes that it starts itself")
	case r.PowerCut && r.Workload.Retention != 0:
		return errors.New("after a power cut the audit reads all evidence anew, and retention_s removes some of it: set that to 0")
	}
	return nil
}

// cutPower has all nodes lose what they have not synced, starts them again, and begins the audit anew.
// The workers must have finished, or they would do again whatever was lost, and so hide the loss.
func (r *run) cutPower(ctx context.Context) error {
	var dropped atomic.Int64
	err := parallel.Each(r.cluster.Nodes, func(n *cluster.Node) error {
		changes, err := n.PowerOff(ctx)
		dropped.Add(int64(changes))
		return err
	})
	if err == nil && r.inPowerCut != nil {
		err = r.inPowerCut()
	}
	if err != nil {
		return err
	}
	r.say("Cut the power of all %d nodes, which dropped %d changes that were not synced.", len(r.cluster.Nodes), dropped.Load())

	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := parallel.Each(r.cluster.Nodes, func(n *cluster.Node) error { return n.Start(starting) }); err != nil {
		return err
	}
	if err := r.cluster.AwaitHealthy(starting); err != nil {
		return err
	}
	r.audit = audit.New(r.schedule)
	return r.audit.AwaitEnds(ctx, r.source, time.Now()) // with no workers, there is nothing to wait for
}
