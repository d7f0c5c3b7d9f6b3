package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/witness"
)

// A server's disk has a folder for each replica, their shared log, and a name for each layout that it has saved.
// So a backup brings back an old layout, as a real identity file would.
const (
	dataDir      = "data"
	layoutsDir   = "layouts"
	trashDir     = "trash"
	sharedLogDir = "/log"
)

func folderOf(partition uint32) string { return fmt.Sprint(dataDir, "/", partition) }

// numbersIn lists a folder whose names are numbers, in their order.
func numbersIn(fs vfs.FS, dir string) (numbers []uint32) {
	names, _ := fs.List(dir) // a folder that is missing has none
	for _, name := range names {
		n, _ := strconv.Atoi(name)
		numbers = append(numbers, uint32(n))
	}
	slices.Sort(numbers)
	return numbers
}

func saveLayout(fs vfs.FS, layout *api.Layout) error {
	return errors.Join(fs.MkdirAll(fmt.Sprint(layoutsDir, "/", layout.Version), 0o755), durable.SyncDir(fs, layoutsDir), durable.SyncDir(fs, "/"))
}

// savedLayout is the newest on the disk. An empty disk gets any, from a peer that may be behind.
func (c *cluster) savedLayout(fs vfs.FS) *api.Layout {
	saved := numbersIn(fs, layoutsDir)
	if len(saved) == 0 {
		return pick(c, c.layouts)
	}
	return c.layouts[slices.IndexFunc(c.layouts, func(l *api.Layout) bool { return l.Version == uint64(slices.Max(saved)) })]
}

func (s *server) setLayout() {
	layout := s.link.layout
	for _, h := range s.hosted {
		h.touch(func(p *partition.Partition) { p.SetLayout(layout) })
	}
	s.After(s.c.upTo(time.Second), func() { _ = saveLayout(s.FS, layout) }) // the next will do as well
	s.settle()
}

func (s *server) unwanted(layout *api.Layout, partition uint32) bool {
	p := layout.Partition(partition)
	return p != nil && !slices.Contains(p.Hosts(), s.id)
}

// settle starts, stops and deletes replicas by the rules of package node.
func (s *server) settle() {
	layout := s.link.layout
	for _, h := range slices.Clone(s.hosted) {
		if s.unwanted(layout, h.Group) {
			s.stop(h.Group)
		}
	}
	for _, id := range numbersIn(s.FS, dataDir) {
		if !s.unwanted(layout, id) {
			s.host(id)
		} else if s.c.directoryIsUp() && !s.c.deaf[s.id] && layout == s.c.layout && s.c.Chance(0.3) {
			s.deleteStray(id)
		}
	}
	for _, p := range layout.DataPartitions() {
		parent := s.find(p.Parent)
		awaitsFork := parent != nil && (parent.partition == nil || parent.partition.WillFork(p.Slot))
		if !awaitsFork && !s.unwanted(layout, p.Id) {
			s.host(p.Id)
		}
	}
}

// deleteStray leaves what fails to the next settle.
func (s *server) deleteStray(partition uint32) {
	if saveLayout(s.FS, s.link.layout) != nil || s.FS.RemoveAll(trashDir) != nil {
		return
	}
	s.c.note("  node %d deletes its folder of partition %d", s.id, partition)
	s.c.counts["folders deleted"]++
	virtual.Host{Process: s.Process, Group: partition}.Store(witness.Mark{})
	if s.FS.Rename(folderOf(partition), trashDir) == nil && durable.SyncDir(s.FS, dataDir) == nil {
		_ = s.FS.RemoveAll(trashDir)
		s.log.Forget(func(name raftlog.Name) bool { return name.Group == partition })
	}
}

func (s *server) find(partition uint32) *hosted {
	if i := slices.IndexFunc(s.hosted, func(h *hosted) bool { return h.Group == partition }); i >= 0 {
		return s.hosted[i]
	}
	return nil
}

func (s *server) host(partition uint32) {
	if s.find(partition) == nil {
		s.hosted = append(s.hosted, newHosted(s, partition))
	}
}

// stop drops the work that the replica has begun, which a real node would wait for.
func (s *server) stop(partition uint32) {
	if h := s.find(partition); h != nil {
		s.hosted = slices.DeleteFunc(slices.Clone(s.hosted), func(other *hosted) bool { return other == h })
		h.stopped = true
		h.close()
	}
}

func (s *server) deliver(child *replica.Offspring) error {
	if s.unwanted(s.link.layout, child.Group) {
		return nil
	}
	s.stop(child.Group)
	born, err := child.Settle(s.configure(child.Group))
	s.newborns[child.Group] = born
	s.After(0, func() {
		s.settle()
		born.Close() // if it is not wanted after all
	})
	return err
}
