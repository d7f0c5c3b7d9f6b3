package simulation

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

func isLogSync(op errorfs.Op) bool {
	return strings.Contains(op.Path, "/log/") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData)
}

func (n *nemesis) crashAtSync(id uint32) { n.crashAt(id, isLogSync) }

func makesName(op errorfs.Op) bool {
	return op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpRename || op.Kind == errorfs.OpLink || op.Kind == errorfs.OpMkdirAll
}

// crashAmidFiles strikes within a flush, a snapshot, or a change of the log's segment.
func (n *nemesis) crashAmidFiles(id uint32) {
	spared := n.Rand.IntN(pick(n.cluster, []int{4, 40}))
	n.crashAt(id, func(op errorfs.Op) bool {
		if makesName(op) {
			spared--
		}
		return spared < 0
	})
}

func (n *nemesis) crashAt(id uint32, when func(errorfs.Op) bool) {
	p := n.Node(id).Process()
	p.CrashAt(n.Chance(0.5), when)
	n.undoLater(func() {
		p.OnDisk(nil)
		n.start(id)
	})
}

func (n *nemesis) stallDisk(id uint32) {
	n.Node(id).StallDisk(longestFault)
	n.undoLater(func() { n.Node(id).StallDisk(0) })
}

func (n *nemesis) slowDisk(id uint32) {
	n.Node(id).WorkTime.Max = 100 * time.Millisecond
	n.undoLater(func() { n.Node(id).WorkTime.Max = time.Millisecond })
}

// crashAheadOfDisk stalls a disk, so that the node's leaders answer for writes that only their followers have synced. Then
// the node goes down, or all do. If a follower's disk is stalled too, the leader must not have answered at all.
func (n *nemesis) crashAheadOfDisk(id uint32) {
	n.stallDisk(id)
	if n.Chance(0.5) {
		n.stallDisk(pick(n.cluster, n.serverIDs()))
	}
	n.Run(n.upTo(time.Second))
	n.note("node %d crashes ahead of its disk", id)
	pick(n.cluster, []func(uint32){n.kill, n.cutPower, n.cutAllPower})(id)
}

func (n *nemesis) failSyncs(id uint32) { n.failDisk(id, isLogSync, syscall.EIO) }

func (n *nemesis) fillDisk(id uint32) {
	n.failDisk(id, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
	}, syscall.ENOSPC)
}

func (n *nemesis) failDisk(id uint32, when func(errorfs.Op) bool, err error) {
	p := n.Node(id).Process()
	p.OnDisk(func(op errorfs.Op) error {
		if when(op) {
			return err
		}
		return nil
	})
	n.undoLater(func() { p.OnDisk(nil) })
}

func (n *nemesis) wipe(id uint32) {
	n.Node(id).SwapDisk(nil)
	n.restartLater(id)
}

// rewind takes a backup, and puts in that or an earlier one.
func (n *nemesis) rewind(id uint32) {
	n.backups[id] = append(n.backups[id], n.Node(id).CopyDisk())
	n.Run(n.upTo(time.Second))
	n.restore(id, pick(n.cluster, n.backups[id]))
}

func (n *nemesis) restore(id uint32, backup *virtual.Disk) {
	n.note("node %d gets an old disk", id)
	n.Node(id).SwapDisk(backup)
	if n.Chance(0.5) {
		n.Node(id).PowerCut() // so that its witness is gone too
	}
	n.restartLater(id)
}

// rewindFolder leaves a server's log and a replica's folder from different times.
func (n *nemesis) rewindFolder(id uint32) {
	node := n.Node(id)
	backup := node.CopyDisk()
	n.Run(n.upTo(2 * time.Second))
	pick(n.cluster, []func(uint32){n.kill, n.cutPower})(id)
	dir := sharedLogDir
	if groups := numbersIn(backup, dataDir); len(groups) > 0 && n.Chance(0.5) {
		dir = folderOf(pick(n.cluster, groups))
	}
	n.note("node %d gets an old %s", id, dir)
	err := node.Disk().RemoveAll(dir)
	if err == nil {
		_, err = vfs.Clone(backup, node.Disk(), dir, dir)
	}
	n.require(err == nil, protocol, "put back %s: %v", dir, err)
	node.SwapDisk(node.CopyDisk()) // which syncs it
}

// rewindUnseen lets a bare majority of a group write. Then the frail one forgets that, and the
// others who know go down: those that are left would make a majority that has never heard of it.
func (n *nemesis) rewindUnseen(id uint32) {
	if hosted := n.servers[id].hosted; len(hosted) > 0 {
		backup := n.Node(id).CopyDisk()
		n.forgetUnseen(id, pick(n.cluster, hosted).Group, func() { n.restore(id, backup) })
	}
}

// relocate is rewindUnseen with an old folder that still matches its machine's witness.
func (n *nemesis) relocate(id uint32) {
	hosted := n.servers[id].hosted
	if len(hosted) == 0 {
		return
	}
	goBack := n.Node(id).Relocate()
	n.start(id)
	n.Run(n.Draw(virtual.Span{Max: 2 * time.Second}))
	n.forgetUnseen(id, pick(n.cluster, hosted).Group, func() {
		n.note("node %d goes back to its first machine", id)
		goBack()
		n.restartLater(id)
	})
}

func (n *nemesis) forgetUnseen(id, partition uint32, forget func()) {
	peers := without(n.layout.Partition(partition).Hosts(), id)
	n.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ignorant, knowing := peers[:len(peers)/2], peers[len(peers)/2:]
	for _, peer := range ignorant {
		n.Node(peer).Kill()
	}
	n.Run(n.Draw(virtual.Span{Max: time.Second}))
	for _, peer := range knowing {
		n.kill(peer)
	}
	forget()
	n.start(ignorant...)
}

func (n *nemesis) damage(id uint32) {
	node := n.Node(id)
	n.tainted[id] = true
	n.kill(id)
	// Pebble's write-ahead logs are empty and unused, and it deletes them at no fixed point.
	files := slices.DeleteFunc(slices.Concat(node.Files(dataDir), node.Files(sharedLogDir)), func(path string) bool { return strings.HasSuffix(path, ".log") })
	which, where, remove := n.Rand.Float64(), n.Rand.Float64(), n.Chance(0.3)
	if len(files) == 0 {
		return
	}
	file := files[int(which*float64(len(files)))]
	n.note("damage %s (remove: %v)", file, remove)
	damage := func() error { return node.FlipBit(file, where) }
	if remove {
		damage = func() error { return node.Disk().Remove(file) }
	}
	err := damage()
	n.require(err == nil, protocol, "damage %s: %v", file, err)
}
