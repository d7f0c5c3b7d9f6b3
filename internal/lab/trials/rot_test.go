package trials

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// scrubOften restarts the nodes with the shortest time between scrubs.
func (t *trial) scrubOften() {
	t.Helper()
	for _, n := range t.Nodes {
		n.Env = append(n.Env, "KEELSON_SCRUB_EVERY=1s")
		t.check(n.Terminate(), n.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	}
}

// writeColdKeys leaves values in a blob file of every replica, which nothing has a reason to read.
func (t *trial) writeColdKeys() map[string]string {
	t.Helper()
	client, values := t.connect(t.Nodes[0]), map[string]string{}
	for i := range 20 {
		key, value := fmt.Sprint("cold", i), ""
		for range 40 {
			value += rand.Text()
		}
		values[key] = value
		t.check(texts.Put(t.ctx, client, key, value))
	}
	t.await("every replica has flushed", func() bool {
		return !slices.ContainsFunc(t.Nodes, func(n *cluster.Node) bool {
			// The marker of a flush is moved after its files are written.
			blobs, markers := t.files(n, "state-*/*.blob"), t.files(n, "state-*/marker.flushes.*")
			return len(blobs) == 0 || len(markers) == 0 || t.modified(markers[0]).Before(t.modified(blobs[0]))
		})
	})
	return values
}

func (t *trial) files(n *cluster.Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.Dir, "partition-1", "member-*", pattern))
	t.check(err)
	return paths
}

// modified is zero for a file that has gone.
func (t *trial) modified(path string) (at time.Time) {
	if info, err := os.Stat(path); err == nil {
		at = info.ModTime()
	}
	return at
}

// rot flips an early bit in some files of a running node's replica. In the log that is one
// of the first cold key, since a segment may begin with a record that counts no more.
func (t *trial) rot(n *cluster.Node, pattern string) {
	t.Helper()
	t.await("there is something to damage", func() (flipped bool) {
		for _, path := range t.files(n, pattern) {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			t.check(err)
			data, err := io.ReadAll(file)
			at := 20
			if t.check(err); filepath.Ext(path) == ".segment" {
				at = bytes.Index(data, []byte("cold0"))
			}
			if at >= 0 {
				_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
				flipped = true
			}
			t.check(err, file.Close())
		}
		return flipped
	})
}

func (t *trial) awaitRebuilt(n *cluster.Node, before *api.ReplicaStatus) {
	t.Helper()
	t.await(n.Name+" is rebuilt, and has passed a scrub", func() bool {
		r := t.replica(n)
		return r.TakesPart() && r.MemberId != before.MemberId && r.ScrubAgeMs != nil
	})
}

func TestDamageThatNothingReadsIsFoundAndMended(tt *testing.T) {
	tt.Parallel()
	for name, pattern := range map[string]string{
		"a blob file": "state-*/*.blob", "the store's manifest": "state-*/MANIFEST-*", "the log": "log/*.segment", "the log's manifest": "log/manifest",
	} {
		tt.Run(name, func(tt *testing.T) {
			t := newTrialOf(tt, cluster.Options{})
			t.scrubOften()
			t.writeColdKeys()
			leader, _, _ := t.roles()
			before := t.replica(leader)
			t.rot(leader, pattern)
			t.awaitRebuilt(leader, before)
		})
	}
}

func TestTwoDamagedReplicasServeUntilAWholeOneCanRebuildThem(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{})
	t.scrubOften()
	values := t.writeColdKeys()
	first, second, whole := t.roles()
	before := t.Replicas(t.ctx, 1)
	t.check(t.AwaitCaughtUp(t.ctx), whole.Kill())
	t.rot(first, "state-*/*.blob")
	t.rot(second, "state-*/*.blob")
	t.await("both have found it", func() bool { return t.replica(first).GetDamage() != "" && t.replica(second).GetDamage() != "" })
	t.requireSays(t.command("status"), "damaged, and waiting")
	time.Sleep(chance)
	client := t.connect(first)
	t.check(texts.Put(t.ctx, client, "k", "written while the two are the majority"))

	t.check(whole.Start(t.ctx))
	t.awaitRebuilt(first, before[first])
	t.awaitRebuilt(second, before[second])
	t.check(t.AwaitCaughtUp(t.ctx), whole.Kill())
	for key, want := range values {
		if got, err := texts.Get(t.ctx, client, key); got != want {
			t.Fatalf("%s holds %q: %v", key, got, err)
		}
	}
}

// Flushes, compactions and the reuse of the log's files all take away what a scrub is about to read.
func TestAScrubUnderLoadFindsNoDamageWhereThereIsNone(tt *testing.T) {
	t := newTrial(tt)
	t.scrubOften()
	before := t.Replicas(t.ctx, 1)
	load := t.startLoad(clients.Keys, clients.Streams, clients.Queues)
	for range 5 {
		since := time.Now()
		t.await("every replica has passed another scrub", func() bool {
			return !slices.ContainsFunc(t.Nodes, func(n *cluster.Node) bool {
				r := t.replica(n)
				if r != nil && (r.Damage != "" || r.MemberId != 0 && r.MemberId != before[n].MemberId) {
					t.Fatalf("%s was taken for damaged: %v", n.Name, r)
				}
				return r == nil || r.ScrubAgeMs == nil || *r.ScrubAgeMs > time.Since(since).Milliseconds()
			})
		})
	}
	t.judge(load, history.Durable)
}

func TestOneCommandGoesOnAfterAPowerCutThatLeavesANodeOfEachGroupDead(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 6, Partitions: 4, Zones: []string{"a", "b", "c"}, Faulty: true})
	load := t.startLoad(clients.Keys, clients.Counters, clients.Streams)
	t.requireSays(t.command("vouch --all"), "no group waits")
	dead, live := []*cluster.Node{t.Nodes[2], t.Nodes[5]}, []*cluster.Node{t.Nodes[0], t.Nodes[1], t.Nodes[3], t.Nodes[4]}
	ids := []uint32{dead[0].ID(), dead[1].ID()}
	slices.Sort(ids)
	t.check(parallel.Each(t.Nodes, func(n *cluster.Node) error {
		_, err := n.PowerOff(t.ctx)
		return err
	}))
	t.check(parallel.Each(live, func(n *cluster.Node) error { return n.Start(t.ctx) }))

	sentence := fmt.Sprintf("5 groups cannot go on after a reboot without hearing from nodes %d, %d", ids[0], ids[1])
	t.await("the status says what is awaited", func() bool { return t.says(t.command("status"), sentence) })
	confirm := fmt.Sprintf("vouch --all --without %d,%d --force", ids[0], ids[1])
	t.requireSays(t.command("vouch --all"), "keelson cluster "+confirm)
	t.requireSays(t.command("vouch --all --force --without", ids[0]), "name it too")
	t.requireSays(t.command("vouch --all --force --without", live[0].ID()), "answers at")
	t.requireSays(t.command("status"), sentence)

	t.operate(confirm)
	t.progress(load)
	t.check(parallel.Each(dead, func(n *cluster.Node) error { return n.Start(t.ctx) }))
	t.judge(load, history.Durable, history.Linearizable)
}

func TestANodeWhoseDiskHasFailedIsReplaced(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 4, Faulty: true})
	t.operate("configure --replace-after 2s")
	load := t.startLoad(clients.Keys, clients.Counters)
	failed := t.Hosts(1)[0]
	lost := func(layout *api.Layout) bool {
		return slices.ContainsFunc(layout.Nodes, func(n *api.Node) bool { return n.Id == failed.ID() && n.Lost })
	}
	heal, err := failed.Impose(t.ctx, fault.Conditions{FailSync: true})
	t.check(err)
	t.await("its replicas are made anew elsewhere", func() bool {
		layout := t.NewestLayout(t.ctx)
		return lost(layout) && len(layout.PartitionsOn(failed.ID())) == 0
	})
	t.requireSays(t.command("status"), "its disk has failed")
	t.progress(load)
	t.check(heal(t.ctx))
	t.await("it is an ordinary node again", func() bool { return !lost(t.NewestLayout(t.ctx)) })
	t.judge(load, history.Durable, history.Linearizable)
}
