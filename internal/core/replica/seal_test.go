package replica_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/raftlog"
)

// commitAloneAndRot has a node commit a proposal that reaches no peer. Its power is then cut, and that write rots.
func (g *group) commitAloneAndRot(id uint32) {
	g.t.Helper()
	p, data := g.procs[id], payload(uint64(len(g.proposed)), g.padding)
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		return slices.ContainsFunc(m.Raft.GetEntries(), func(e *replicapb.Entry) bool { return bytes.Contains(e.Data, data) })
	})
	p.Do(p.propose)
	index := slices.Max(slices.Collect(maps.Keys(p.mine)))
	g.await("the commit", func() bool { return g.status(id).Commit >= index })
	g.powerCut(id)
	for _, name := range g.files(id, "/log/") {
		file, err := g.Node(id).Disk().Open(name)
		if err != nil {
			g.t.Fatal(err)
		}
		held, _ := io.ReadAll(file)
		_ = file.Close()
		if at := bytes.Index(held, data); at >= 0 {
			err := g.Node(id).FlipBit(name, float64(at+len(data)/2)/float64(len(held)))
			if _, opened := raftlog.Open(g.Node(id).Disk(), path.Dir(name), raftlog.Options{}); err != nil || !errors.Is(opened, raftlog.ErrDamaged) {
				g.t.Fatalf("the log has dropped the only copy of a committed entry: %v, %v", err, opened)
			}
			return
		}
	}
	g.t.Fatal("the entry is in no file")
}

// Its flush is behind, so it hears of the table from a peer before it has applied that itself.
func TestALoneVoterSealsUntilItHasAppliedItsNewPeers(t *testing.T) {
	g := newGroup(t, 1, 1, smallLog)
	g.write(5)
	g.place(1, 2, 3)
	g.await("two learners", func() bool { return g.status(2).Role == replica.RoleLearner && g.status(3).Role == replica.RoleLearner })
	lone := g.procs[1]
	lone.holdFlushes, g.padding = true, 40<<10
	for range 3 {
		lone.Do(lone.propose)
	}
	g.await("a peer to vote", func() bool { return len(g.voters(2)) > 1 })
	g.deliver(2, 1, &replicapb.Message{Report: &replicapb.Report{Members: g.procs[2].r.NewestTable()}})
	g.Run(20 * time.Millisecond)
	if lone.r.IsLoneVoter() || len(g.voters(1)) > 1 {
		t.Fatal("it should have heard of the table, and not applied it")
	}
	g.padding = 200
	g.commitAloneAndRot(1)
}

// What it logs behind the table that leaves it alone needs nobody else.
func TestAVoterSealsOnceItsPeersAreOutgoing(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	stays := g.awaitLeader(g.ids...)
	g.place(stays)
	g.await("the last table to be proposed", func() bool {
		s := g.status(stays)
		return slices.ContainsFunc(s.Members, func(m replica.Member) bool { return m.Outgoing }) && s.LastIndex > s.Commit
	})
	g.commitAloneAndRot(stays)
}
