package simulation

import (
	"log/slog"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	reopenDelay = 200 * time.Millisecond
	// turnTime is the least that passes between two turns of a loop that has more to do.
	turnTime = 20 * time.Microsecond
	// settleEvery separates a server's looks at the folders that it waits for, or has yet to delete.
	settleEvery = 200 * time.Millisecond
	// sharedLogBytes is small, so that a server's log often drops and carries notes.
	sharedLogBytes = 256 << 10
	// smallStoreBytes is a node's.
	smallStoreBytes = 4 << 20
)

// server is the program of a node, and stands in for package node.
type server struct {
	*virtual.Process
	c      *cluster
	id     uint32
	link   *link
	hosted []*hosted
	log    *raftlog.Shared
	// newborns has what the last fork into each partition left for its first Open.
	newborns map[uint32]*replica.Newborn
	// events counts the messages and the finished disk work that its loop has handled.
	events int
}

func newServer(c *cluster, id uint32, process *virtual.Process) *server {
	s := &server{Process: process, c: c, id: id, newborns: map[uint32]*replica.Newborn{}}
	s.log = replica.NewSharedLog(process.FS, sharedLogDir, sharedLogBytes, nil)
	s.link, c.servers[id] = newLink(c, id, process, c.savedLayout(process.FS), s.setLayout), s
	s.settle()
	s.Every(settleEvery, s.settle)
	return s
}

// replica gives nil unless the server is up and has the partition open.
func (c *cluster) replica(node, partition uint32) *hosted {
	if s := c.servers[node]; s != nil {
		if h := s.find(partition); h != nil && h.partition != nil {
			return h
		}
	}
	return nil
}

func (s *server) Receive(from uint32, message any) {
	s.events++
	if s.c.messages++; s.c.messages == s.c.maxMessages {
		s.c.require(false, progress, "the nodes have had %d messages, and are not done", s.c.messages)
	}
	switch m := message.(type) {
	case virtual.Envelope:
		s.find(m.Group).touch(func(p *partition.Partition) { p.Receive(from, m.Open()) })
	case request:
		if h := s.find(m.partition); h != nil {
			h.touch(func(p *partition.Partition) { p.Submit(h.decoder.Decode(caller{h, from}, m.Call)) })
		} else {
			s.Send(from, &api.Answer{Tag: m.Tag, Reply: api.Errorf(api.Code_CODE_UNAVAILABLE, "no such replica here").Encoded()})
		}
	case *api.Answer:
		s.link.receive(m)
	}
}

func (s *server) Unreachable(node uint32) {
	s.link.broke(node)
	for _, h := range s.hosted {
		h.touch(func(p *partition.Partition) {
			p.Forget(caller{h, node})
			if node <= maxServers {
				p.Unreachable(node)
			}
		})
	}
}

func (s *server) Advance() {
	for _, h := range s.hosted {
		h.advance()
	}
}

func (s *server) Stop() {
	delete(s.c.servers, s.id)
	for _, h := range s.hosted {
		h.close()
	}
	for _, born := range s.newborns {
		born.Close()
	}
	s.c.counts["shared syncs before a crash"] += int(s.log.Syncs())
	_ = s.log.Close() // a failed disk may fail again
}

func (s *server) configure(partition uint32) replica.Config {
	stores := store.Options{RowCache: store.NewRowCache(64 << 10), Strict: true, Repeatable: true, MinSegmentBytes: 256, Logger: slog.New(slog.DiscardHandler)}
	stores.Catalogs = store.NewCatalogBudget(s.c.catalogBytes)
	stores.Filters, stores.FilterPieceKeys = store.NewFilterBudget(s.c.filterBytes), s.c.filterPieceKeys
	if !s.c.filePerTable {
		stores.SmallBytes = smallStoreBytes
	}
	return replica.Config{
		Group: partition, Node: s.id, FS: s.FS, Dir: folderOf(partition), Witness: virtual.Host{Process: s.Process, Group: partition},
		FlushBytes: s.c.flushBytes, KeepLogBytes: s.c.keepLogBytes, Deliver: s.deliver, Newborn: s.newborns[partition],
		OldLogTime:   5 * time.Second,
		AheadRows:    s.c.aheadRows,
		HoldsNothing: func(node uint32) bool { return node == s.c.stray },

		SharedLog: s.log,
		Rows:      s.c.rows.config,
		Log:       raftlog.Options{SegmentBytes: 64 << 10, CacheBytes: 8 << 10},
		Store:     stores,
	}
}
