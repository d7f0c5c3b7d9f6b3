package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// nowMs is an operator's right clock.
func nowMs() int64 { return time.Now().UnixMilli() }

// leaping is three nodes whose clocks are all wrong by the same amount. The first goes on alone after a recovery, and the first two after a vouch.
type leaping struct {
	*blackout
	survivors          int
	skew, operatorSkew atomic.Int64
}

func newLeaping(t *testing.T, survivors int) *leaping {
	l := &leaping{blackout: &blackout{t: t}, survivors: survivors}
	l.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(l.skew.Load())) }
	}})
	l.version()
	l.Await("the survivors to have the write", func() bool { return logHolds(l.Dir(0), "written") && logHolds(l.Dir(1), "written") })
	l.cutPower(0, 1, 2)
	return l
}

func eachLeap(t *testing.T, test func(*testing.T, *leaping)) {
	t.Parallel()
	for name, survivors := range map[string]int{"a recovery": 1, "a vouch": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newLeaping(t, survivors))
		})
	}
}

func (l *leaping) version() uint64 {
	client := connect(l.t, l.Addrs[0])
	defer client.Close()
	effect := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key", Value: []byte("written")}}}
	return sure(client.Do(client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{effect}})).Results[0].GetPut().Version
}

func (l *leaping) saveDisks() (putBack func()) {
	saved := l.t.TempDir()
	for i := range l.survivors {
		check(l.t, os.CopyFS(filepath.Join(saved, l.Addrs[i]), os.DirFS(l.Dir(i))))
	}
	return func() {
		for i := range l.survivors {
			check(l.t, errors.Join(os.RemoveAll(l.Dir(i)), os.Rename(filepath.Join(saved, l.Addrs[i]), l.Dir(i))))
		}
	}
}

func (l *leaping) boot() {
	for i := range l.survivors {
		l.Restart(i)
	}
}

// order repeats the operator's command until it succeeds, or is refused over a clock. It gives that refusal.
func (l *leaping) order() (refusal string) {
	l.Await("the command to be obeyed, or a clock to be named", func() bool {
		ctx, ms := l.t.Context(), func() int64 { return time.Now().Add(time.Duration(l.operatorSkew.Load())).UnixMilli() }
		var err error
		if l.survivors == 1 {
			_, err = l.admin(0).Recover(ctx, &api.Recover{GiveUp: []uint32{2, 3}, Confirm: true, OperatorTimeMs: ms()})
		} else if status, _ := l.admin(0).Status(ctx, &api.Empty{}); len(status.GetStandstill().GetGroups()) < 2 {
			return false
		} else {
			_, err = l.admin(0).VouchAll(ctx, &api.VouchAll{Without: []uint32{3}, OperatorTimeMs: ms()})
		}
		if r := driver.WireRefusal(err); r.GetCode() == api.Code_CODE_CONFLICT && strings.Contains(r.Message, "clock") {
			refusal = r.Message
		}
		return err == nil || refusal != ""
	})
	return refusal
}

// goOn needs nodes that are up. It gives a new version, and cuts their power.
func (l *leaping) goOn() uint64 {
	l.t.Helper()
	if refusal := l.order(); refusal != "" {
		l.t.Fatal(refusal)
	}
	defer l.cutPower(0, 1)
	return l.version()
}

// The nodes' clocks are an hour fast, and the operator sets them right only when told to. Then the disks are put back, and go on again.
func TestADiskFromBeforeALeapBesideAFastClockGivesOutNoNumberAgain(t *testing.T) {
	eachLeap(t, func(t *testing.T, l *leaping) {
		putBack := l.saveDisks()
		l.skew.Store(int64(time.Hour))
		l.boot()
		if l.order() != "" {
			l.skew.Store(0)
			l.order()
		}
		first := l.version()
		l.cutPower(0, 1)
		l.skew.Store(0)
		putBack()
		l.boot()
		if second := l.goOn(); second <= first {
			t.Errorf("version %d follows %d", second, first)
		}
	})
}

func TestClocksWithinTheToleranceGiveOutNoNumberAgain(t *testing.T) {
	eachLeap(t, func(t *testing.T, l *leaping) {
		putBack := l.saveDisks()
		l.skew.Store(int64(900 * time.Millisecond))
		l.boot()
		untilObeyed := func() bool { return l.order() == "" } // A slow request makes a clock seem faster.
		l.Await("the first leap", untilObeyed)
		first := l.version()
		l.cutPower(0, 1)
		l.skew.Store(int64(-900 * time.Millisecond))
		putBack()
		l.boot()
		if second := l.goOn(); second <= first {
			t.Errorf("version %d follows %d", second, first)
		}
	})
}

// Every clock was an hour fast at the first vouch. An older copy of the disks from after it goes on, and then a newer one.
// The operator lets time pass only when told to.
func TestANewerDiskFromAfterALeapByFastClocksGivesOutNoLowerVersion(t *testing.T) {
	t.Parallel()
	l := newLeaping(t, 2)
	setClocks := func(skew time.Duration) {
		l.skew.Store(int64(skew))
		l.operatorSkew.Store(int64(skew))
	}
	setClocks(time.Hour)
	l.boot()
	versions := []uint64{l.goOn()}
	older := l.saveDisks()
	setClocks(time.Hour + time.Minute)
	l.boot()
	versions = append(versions, l.goOn())
	newer := l.saveDisks()
	setClocks(2 * time.Minute)
	for _, putBack := range []func(){older, newer} {
		putBack()
		l.boot()
		if refusal := l.order(); strings.Contains(refusal, "for as long as they were ahead") {
			setClocks(time.Duration(l.skew.Load()) + time.Hour)
			l.order()
		}
		versions = append(versions, l.version())
		l.cutPower(0, 1)
	}
	for i, version := range versions[1:] {
		if version <= versions[i] {
			t.Errorf("version %d follows %d in %v", version, versions[i], versions)
		}
	}
}

func TestALeapNeedsTheOperatorsTime(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	_, recovered := admin.Recover(t.Context(), &api.Recover{Confirm: true})
	_, vouched := admin.Vouch(t.Context(), &api.Vouch{})
	_, vouchedForAll := admin.VouchAll(t.Context(), &api.VouchAll{})
	_, restored := apiconnect.NewBackupsClient(c.Client.At(c.Addrs[0])).Restore(t.Context(), &api.Restore{})
	for i, err := range []error{recovered, vouched, vouchedForAll, restored} {
		if r := driver.WireRefusal(err); r.GetCode() != api.Code_CODE_INVALID || !strings.Contains(r.Message, "operatorTimeMs") {
			t.Errorf("request %d gives %v", i, err)
		}
	}
}
