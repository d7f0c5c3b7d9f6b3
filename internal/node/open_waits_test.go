//go:build open

package node_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestASoundSiteGoesOnAfterAPowerCutThoughItsStepsHomeIsDown(t *testing.T) {
	s := newSilentHome(t, true, false)
	s.reboot(s.followers...)
	s.restart(s.deposed)
	began := time.Now()
	s.Await("a leader", func() bool {
		return s.replica(s.deposed, s.site.Id).GetLeader() != 0 || time.Since(began) > 10*time.Second
	})
	if r := s.replica(s.followers[0], s.site.Id); r.GetLeader() == 0 {
		t.Errorf("all of its machines are back, and it says: %s", r.GetProblem())
	}
}

func TestLogTimeKeepsUpAfterAnOutageBesideASlowClock(t *testing.T) {
	var skews [3]time.Duration
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1, Configure: func(i int, cfg *node.Config) {
		skew := skews[i]
		cfg.Now = func() time.Time { return time.Now().Add(skew - time.Minute) }
	}})}
	for i := range 3 {
		b.Stop(i)
	}
	skews[0] = time.Minute
	b.Restart(0)
	b.Restart(1)
	connect(t, b.Addrs[0]).put("key", "after")
	connect(t, b.Addrs[0]).expect(linearizable, "key", "after")
	if behind := time.Since(time.UnixMilli(max(b.replica(0, 1).Holding.TimeMs, b.replica(1, 1).Holding.TimeMs))); behind > 30*time.Second {
		t.Errorf("the time of a new write is %v behind", behind)
	}
}
