package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func momentNamed(name string) moment {
	all := slices.Concat(splitMoments, moveMoments)
	return all[slices.IndexFunc(all, func(m moment) bool { return m.name == name })]
}

// A short run with the events chosen, since chance would take minutes to come to them.
func TestPromisesHoldThroughAmbushedSplitsJoinsAndRemovals(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	c := clustertest.Start(t, cluster.Options{Faulty: true, ShortLog: true})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	_, err := c.AddSpare("")
	check(err)
	load, err := clients.Start(ctx, c, 1, clients.Keys, clients.Counters, clients.Queues, clients.Scans, clients.QueueCounts)
	check(err)
	defer load.Close()

	s := &strike{Nemesis: New(c, load, func(op history.Op) { load.Record(op) }), Rand: rand.New(rand.NewPCG(1, 0)), run: ctx, ctx: ctx}
	_, err = s.SplitInCalm(ctx, s.Rand)
	check(err)
	for _, stage := range []struct {
		moment string
		cause  func() error
	}{
		{"as the child's folder is made", s.split},
		{"as a group becomes joint", func() error { return errors.Join(s.makeRoom(), s.setDutyOf(1, api.Duty_DUTY_REMOVE)) }},
	} {
		tripped, err := s.lieInWait(momentNamed(stage.moment), stage.cause)
		check(err)
		if tripped == nil {
			t.Fatalf("no node came to the moment %q", stage.moment)
		}
		check(s.powerOff(tripped), s.start(tripped), c.AwaitAtRest(ctx))
	}
	check(load.Settle(ctx, c), cluster.CheckLogs(c.All()))
	for _, v := range history.Check(load.Ops()) {
		tested := []history.Promise{history.Linearizable, history.Watches, history.OneHolder, history.Scans, history.Counts, history.Seamless}
		if len(v.Broken) > 0 || v.Checked == 0 && slices.Contains(tested, v.Promise) {
			t.Errorf("%s: checked %d times, and broken by %q", v.Promise, v.Checked, v.Broken[:min(len(v.Broken), 3)])
		}
	}

	node := c.Members()[0]
	check(os.Mkdir(filepath.Join(node.Dir, "partition-99"), 0o700))
	if node.CheckFolder(c.NewestLayout(ctx)) == nil {
		t.Error("a stray folder went unnoticed")
	}
}
