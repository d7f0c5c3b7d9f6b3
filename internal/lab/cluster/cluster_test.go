package cluster_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/fault"
)

var counter = keelson.NewCounters("counter")

// lab is a cluster with one partition, and a counter that tells whether a write was lost or doubled.
type lab struct {
	*cluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *keelson.Client
	count  int64
}

func newLab(t *testing.T, faulty bool) *lab { return newLabOf(t, cluster.Options{Faulty: faulty}) }

func newLabOf(t *testing.T, opts cluster.Options) *lab {
	t.Parallel()
	l := &lab{Cluster: clustertest.Start(t, opts), t: t}
	var cancel context.CancelFunc
	l.ctx, cancel = context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	var err error
	l.client, err = keelson.Connect(l.ctx, l.Credentials.Options(strings.Join(l.Addrs(), ","), ""))
	l.check(err)
	t.Cleanup(func() { l.client.Close() })
	l.add()
	return l
}

func (l *lab) check(errs ...error) {
	l.t.Helper()
	if err := errors.Join(errs...); err != nil {
		l.t.Fatal(err)
	}
}

func (l *lab) add() {
	l.t.Helper()
	got, err := counter.Add(l.ctx, l.client, "", 1)
	l.count++
	if err != nil || got != l.count {
		l.t.Fatalf("the counter is %d, want %d: %v", got, l.count, err)
	}
}

func (l *lab) leader() *cluster.Node {
	l.t.Helper()
	n, err := l.Leader(l.ctx, 1)
	l.check(err)
	return n
}

func (l *lab) member(n *cluster.Node) uint64 { return l.Replicas(l.ctx, 1)[n].GetMemberId() }

func TestKillAndPause(t *testing.T) {
	l := newLab(t, false)
	n := l.leader()
	before := n.Usage()
	l.check(n.Kill())
	if n.Kill() == nil || n.Pause() == nil {
		t.Error("a fault on a dead node did not fail")
	}
	l.add()
	l.check(n.Start(l.ctx), l.AwaitHealthy(l.ctx))
	if after := n.Usage(); before.PeakRSSBytes == 0 || after.CPU < before.CPU || after.WrittenBytes < before.WrittenBytes {
		t.Errorf("the usage was %+v, and after a restart it is %+v", before, after)
	}

	n = l.leader()
	l.check(n.Pause())
	l.add()
	if l.leader() == n {
		t.Error("a paused node still leads")
	}
	l.check(n.Resume(), l.AwaitHealthy(l.ctx))
}

func TestANodeWhoseFilesWereChangedNoticesAndCatchesUp(t *testing.T) {
	for name, change := range map[string]func(n *cluster.Node, backup string) error{
		"wipe":   func(n *cluster.Node, _ string) error { return n.Wipe() },
		"rewind": (*cluster.Node).Rewind,
		"corrupt": func(n *cluster.Node, _ string) error {
			_, err := n.Corrupt(rand.New(rand.NewPCG(1, 1)))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, false)
			backups := map[*cluster.Node]string{}
			for _, n := range l.Nodes {
				var err error
				backups[n], err = n.Backup()
				l.check(err)
			}
			l.add()
			n := l.leader()
			was := l.member(n)
			l.check(n.Kill(), change(n, backups[n]))
			l.add()
			l.check(n.Start(l.ctx), l.AwaitHealthy(l.ctx))
			l.add()
			// An old disk is intact, so its member goes on. The others must be replaced.
			if name == "rewind" && !strings.Contains(n.LogTail(), "lost writes") || name != "rewind" && l.member(n) == was {
				t.Errorf("%s did not notice", n.Name)
			}
			// Without one of its peers, nothing commits unless it has caught up and votes again.
			l.check(l.Nodes[(slices.Index(l.Nodes, n)+1)%len(l.Nodes)].Kill())
			l.add()
		})
	}
}

func TestALeaderThatCannotWorkIsReplaced(t *testing.T) {
	impose := func(c fault.Conditions) func(*lab, *cluster.Node) (cluster.Heal, error) {
		return func(l *lab, n *cluster.Node) (cluster.Heal, error) { return n.Impose(l.ctx, c) }
	}
	for name, harm := range map[string]func(*lab, *cluster.Node) (cluster.Heal, error){
		"isolated": func(l *lab, n *cluster.Node) (cluster.Heal, error) {
			return l.Partition(l.ctx, []*cluster.Node{n}, l.Nodes)
		},
		"mute":         func(l *lab, n *cluster.Node) (cluster.Heal, error) { return l.Cut(l.ctx, []*cluster.Node{n}, l.Nodes) },
		"deaf":         func(l *lab, n *cluster.Node) (cluster.Heal, error) { return l.Cut(l.ctx, l.Nodes, []*cluster.Node{n}) },
		"stalled disk": impose(fault.Conditions{SyncDelay: time.Hour}),
		"full disk":    impose(fault.Conditions{DiskFull: true}),
		"failed sync":  impose(fault.Conditions{FailSync: true}),
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, true)
			n := l.leader()
			heal, err := harm(l, n)
			l.check(err)
			// A leader with a bad disk can still commit on its two followers.
			for l.add(); l.leader() == n; {
				l.add()
			}
			l.check(heal(l.ctx), l.AwaitHealthy(l.ctx))
			l.add()
		})
	}
}

func TestDroppedRepliesLeaveAWriteUnanswered(t *testing.T) {
	t.Run("plain", func(t *testing.T) { dropReplies(newLab(t, true)) })
	t.Run("secure", func(t *testing.T) { dropReplies(newLabOf(t, cluster.Options{Faulty: true, Secure: true})) })
}

func dropReplies(l *lab) {
	t := l.t
	var heals []cluster.Heal
	for _, n := range l.Nodes {
		heal, err := n.Impose(l.ctx, fault.Conditions{DropReplies: true})
		l.check(err)
		heals = append(heals, heal)
	}
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	if err := counter.Put(ctx, l.client, "other", 1); !errors.Is(err, keelson.ErrUnavailable) {
		t.Errorf("got %v, want no answer", err)
	}
	missed := 0
	for _, heal := range heals {
		if err := heal(l.ctx); errors.Is(err, cluster.ErrMissed) {
			missed++
		} else {
			l.check(err)
		}
	}
	if missed == len(heals) {
		t.Error("no reply was dropped")
	}
	l.add()
}

func TestPowerLossOnEveryNodeKeepsWhatWasAcknowledged(t *testing.T) {
	l := newLab(t, true)
	heal, err := l.Nodes[0].Impose(l.ctx, fault.Conditions{Skew: time.Hour})
	l.check(err)
	l.add()
	for _, n := range l.Nodes {
		_, err := n.PowerOff(l.ctx)
		l.check(err)
	}
	for _, n := range l.Nodes {
		l.check(n.Start(l.ctx))
	}
	l.add()
	l.check(l.AwaitHealthy(l.ctx), heal(l.ctx))
}

func TestAFaultThatHarmsNothingIsAnError(t *testing.T) {
	l := newLab(t, true)
	n := l.Nodes[0]
	l.check(n.Kill())
	heal, err := n.Impose(l.ctx, fault.Conditions{DiskFull: true})
	l.check(err)
	if err := heal(l.ctx); !errors.Is(err, cluster.ErrMissed) {
		t.Errorf("got %v, want a miss", err)
	}
}
