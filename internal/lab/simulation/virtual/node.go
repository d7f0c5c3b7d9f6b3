package virtual

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/witness"
)

// Node is a machine: a disk, a clock, shared memory, and at most one process.
type Node struct {
	ID uint32
	// Skew is how wrong its wall clock is.
	Skew time.Duration
	// Drift is how many parts in a million its monotonic clock gains. It must not change while a process runs.
	Drift time.Duration
	// WorkTime is how long work off the loop takes, both to start and to finish.
	WorkTime Span
	// KeepsCache has a kill leave unsynced writes unsynced, so that a later power cut still loses them. It must not change while a process runs.
	KeepsCache bool
	// Unreadable, if set, says which reads of files fail with EIO, in any process.
	Unreadable func(path string) bool

	world   *World
	disk    *Disk
	marks   map[uint32]page // shared memory, by group
	process *Process
	stalled time.Duration // no work starts before this time

	booted   bool
	monoBase time.Duration
}

// page is what a witness's file holds.
type page struct {
	witness.Mark
	founded uint64
}

func newNode(w *World, id uint32) *Node {
	return &Node{
		ID: id, WorkTime: Span{100 * time.Microsecond, time.Millisecond},
		world: w, disk: NewDisk(), marks: map[uint32]page{},
	}
}

// Disk is for setting up or damaging the node's files. A process has its own view, Process.FS.
func (n *Node) Disk() vfs.FS { return n.disk }

// Process returns the running process, or nil.
func (n *Node) Process() *Process { return n.process }

// Kill ends the process, if there is one, and its peers see their connections break.
// All that it wrote stays. Without KeepsCache that counts as synced, and a file whose removal it had not synced comes back.
func (n *Node) Kill() { n.end(n.afterKill(n.disk), false) }

func (n *Node) afterKill(disk *Disk) *Disk {
	if n.KeepsCache {
		return disk
	}
	return everything(disk)
}

// PowerCut ends the process silently, and loses unsynced writes and shared memory.
func (n *Node) PowerCut() { n.end(n.disk.SyncedPart(), true) }

func (n *Node) end(disk *Disk, reboot bool) {
	// The dead process keeps the old disk, or can change it no more, so nothing that it does while it is stopped can matter.
	n.disk = disk
	if reboot {
		n.marks, n.booted = map[uint32]page{}, false
	}
	p := n.process
	if p == nil {
		return
	}
	n.process = nil
	p.dead.Store(true)
	p.program.Stop()
	if !reboot {
		n.world.Net.reset(n.ID)
	}
}

// ForgetArrivals makes the witness of a node that is down prove no time, though it still vouches for the disk.
func (n *Node) ForgetArrivals() {
	for group, m := range n.marks {
		m.SeenTerm, m.SeenIndex, m.SeenAt = 0, 0, 0
		n.marks[group] = m
	}
}

// CopyDisk returns a backup for SwapDisk.
func (n *Node) CopyDisk() *Disk { return everything(n.disk) }

// SwapDisk kills the process and puts in a copy of a backup, or an empty disk for nil.
func (n *Node) SwapDisk(backup *Disk) {
	if backup == nil {
		backup = NewDisk()
	}
	n.end(everything(backup), false)
}

// Relocate kills the process, and moves the node to another machine with a copy of its disk. The first machine keeps its
// disk, its shared memory and its monotonic clock. goBack kills the process again, and returns the node to what it has left there.
func (n *Node) Relocate() (goBack func()) {
	n.Kill()
	disk, marks, booted, monoBase := n.CopyDisk(), n.marks, n.booted, n.monoBase
	n.marks, n.booted = map[uint32]page{}, false
	return func() {
		n.SwapDisk(disk)
		n.marks, n.booted, n.monoBase = marks, booted, monoBase
	}
}

// StallDisk holds back all work off the loop for d.
func (n *Node) StallDisk(d time.Duration) { n.stalled = n.world.now + d }

// Files lists the files under dir, in order.
func (n *Node) Files(dir string) (files []string) {
	names, _ := n.disk.List(dir) // a folder that is gone has no files
	slices.Sort(names)
	for _, name := range names {
		path := n.disk.PathJoin(dir, name)
		if info, err := n.disk.Stat(path); err == nil && info.IsDir() {
			files = append(files, n.Files(path)...)
		} else if err == nil {
			files = append(files, path)
		}
	}
	return files
}

// FlipBit damages a file at a share of its length between 0 and 1. An empty file stays as it is.
func (n *Node) FlipBit(path string, where float64) error {
	f, err := n.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	b, at := []byte{0}, int64(where*float64(info.Size()-1))
	if _, err := f.ReadAt(b, at); err != nil {
		return err
	}
	if _, err := f.WriteAt([]byte{b[0] ^ 0x10}, at); err != nil {
		return err
	}
	return f.Sync()
}
