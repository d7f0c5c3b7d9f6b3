package simulation

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/partition"
)

const (
	strikes = 25
	// longestFault is how long a fault can last before it is undone.
	longestFault = 6 * time.Second
)

// nemesis can kill, pause, cut off and stall any node, or all. Only the frail ones, which are a
// minority of every group, lose data or have wrong clocks: the promises cover no more.
type nemesis struct {
	*cluster
	frail []uint32
	// tainted nodes may hold damage that has not been found yet, and so stay frail.
	tainted map[uint32]bool
	backups map[uint32][]*vfs.MemFS
	// retiring nodes are being emptied, and will then be removed.
	retiring map[uint32]bool
	// undoneBy is when the last fault will be over.
	undoneBy time.Duration
}

// fault strikes a server, which is up.
type fault struct {
	name   string
	strike func(n *nemesis, id uint32)
}

var faults = []fault{
	{"kill", (*nemesis).kill},
	{"cut the power of", (*nemesis).cutPower},
	{"cut the power of all, at a write, not only of", (*nemesis).blackOut},
	{"crash at a write", (*nemesis).crashAtWrite},
	{"crash at a fork", (*nemesis).crashAtFork},
	{"crash at a sync", (*nemesis).crashAtSync},
	{"crash amid the files of", (*nemesis).crashAmidFiles},
	{"pause", (*nemesis).pause},
	{"pause at a write", (*nemesis).pauseAtWrite},
	{"hand over from", (*nemesis).handOver},
	{"hand over to some node from", (*nemesis).handOverTo},
	{"make a new layout for all, not only for", (*nemesis).changeLayout},
	{"withhold layouts from", (*nemesis).withholdLayouts},
	{"stop the directory for all, not only for", (*nemesis).stopDirectory},
	{"cut from its peers", (*nemesis).isolate},
	{"cut some links of", (*nemesis).cutLinks},
	{"keep all clients away, so that groups rest, not only from", (*nemesis).lull},
	{"drop the answers of", (*nemesis).dropAnswers},
	{"spoil the network around", (*nemesis).spoilNetwork},
	{"stall the disk of", (*nemesis).stallDisk},
	{"slow the disk of", (*nemesis).slowDisk},
	{"fail the log syncs of", (*nemesis).failSyncs},
	{"fill the disk of", (*nemesis).fillDisk},
}

var frailFaults = []fault{
	{"wipe", (*nemesis).wipe},
	{"rewind", (*nemesis).rewind},
	{"rewind, with the newest writes out of reach,", (*nemesis).rewindUnseen},
	{"damage", (*nemesis).damage},
	{"skew the clock of", (*nemesis).skewClock},
}

var workerFaults = []fault{
	{"kill worker", (*nemesis).killWorker},
	{"withhold layouts from worker", (*nemesis).withholdLayouts},
	{"freeze worker", (*nemesis).pause},
	{"cut some links of worker", (*nemesis).cutLinks},
}

func newNemesis(c *cluster) *nemesis {
	n := &nemesis{cluster: c, tainted: map[uint32]bool{}, retiring: map[uint32]bool{}, backups: map[uint32][]*vfs.MemFS{}}
	for _, i := range c.Rand.Perm(c.nodes)[:slices.Min(c.sizes)/2] {
		n.frail = append(n.frail, uint32(i+1))
	}
	return n
}

// rage returns when the last fault or change is over. Each run has only some of the faults, since a rare
// pair of them meets more often among few.
func (n *nemesis) rage() {
	var chosen []func()
	choose := func(faults []fault, victim func() uint32) {
		for _, f := range faults {
			if n.Chance(0.4) {
				chosen = append(chosen, func() { n.strike(f, victim()) })
			}
		}
	}
	for len(chosen) == 0 {
		choose(faults, n.someServer)
		choose(workerFaults, func() uint32 { return pick(n.cluster, idsFrom(firstWorkerID, workerNodes)) })
		if len(n.frail) > 0 {
			choose(frailFaults, n.someFrail)
		}
	}
	wishes := []func(*nemesis){pick(n.cluster, changes), pick(n.cluster, changes), (*nemesis).move, (*nemesis).split}
	n.control()
	for range strikes {
		if n.Run(n.upTo(3 * time.Second)); n.Chance(n.changeable) {
			pick(n.cluster, wishes)(n)
			n.Run(n.upTo(2 * time.Second))
		}
		pick(n.cluster, chosen)()
	}
	n.onWrite, n.onFork = nil, nil
	for n.Now() <= n.undoneBy {
		n.Run(time.Second)
	}
	n.note("all faults are over")
	n.mend()
}

func (n *nemesis) strike(f fault, id uint32) {
	if n.Node(id).Process() != nil {
		n.note("%s %d", f.name, id)
		n.counts["faults"]++
		f.strike(n, id)
	}
}

func (n *nemesis) someServer() uint32 {
	if leader := n.leader(pick(n.cluster, n.layout.DataPartitions()).Id); leader != nil && n.Chance(0.6) {
		return leader.s.id
	}
	return pick(n.cluster, n.serverIDs())
}

// someFrail may first pass the part on, if all earlier losses have been made good.
func (n *nemesis) someFrail() uint32 {
	i, other := n.Rand.IntN(len(n.frail)), n.someServer()
	if !n.tainted[n.frail[i]] && !slices.Contains(n.frail, other) && n.unwell() == "" {
		n.frail[i] = other
	}
	return n.frail[i]
}

// later ends a fault.
func (n *nemesis) later(undo func()) {
	d := n.upTo(longestFault)
	n.undoneBy = max(n.undoneBy, n.Now()+d)
	n.After(d, undo)
}

// restartLater may strike again while the node recovers, which is when it installs snapshots.
func (n *nemesis) restartLater(id uint32) {
	n.later(func() {
		if n.start(id); n.Node(id).Process() != nil && n.Chance(0.15) {
			n.note("crash amid the files of %d", id)
			n.crashAmidFiles(id)
		}
	})
}

func (n *nemesis) kill(id uint32) {
	n.Node(id).Kill()
	n.restartLater(id)
}

func (n *nemesis) cutPower(id uint32) {
	n.Node(id).PowerCut()
	n.restartLater(id)
}

func (n *nemesis) blackOut(uint32) {
	n.onWrite = n.cutAllPower
}

func (n *nemesis) cutAllPower(uint32) {
	n.note("the power of all goes")
	for _, id := range n.serverIDs() {
		n.cutPower(id)
	}
}

// crashAtWrite takes the next leader that has just sent an acknowledgment.
func (n *nemesis) crashAtWrite(uint32) {
	n.onWrite = func(id uint32) {
		n.note("node %d crashes", id)
		pick(n.cluster, []func(uint32){n.kill, n.cutPower})(id)
	}
}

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
	n.later(func() {
		p.OnDisk(nil)
		n.start(id)
	})
}

func (n *nemesis) pause(id uint32) {
	p := n.Node(id).Process()
	p.Pause()
	n.later(p.Resume)
}

// pauseAtWrite leaves a leader that will answer from the past when it wakes.
func (n *nemesis) pauseAtWrite(uint32) {
	n.onWrite = func(id uint32) { n.strike(fault{"pause", (*nemesis).pause}, id) }
}

func (n *nemesis) onReplicas(id uint32, call func(*partition.Partition)) {
	s := n.servers[id]
	s.Do(func() {
		for _, h := range s.hosted {
			h.touch(call)
		}
	})
}

func (n *nemesis) handOver(id uint32) {
	n.onReplicas(id, func(p *partition.Partition) { p.HandOver() })
}

// changeLayout changes only the version, which must disturb nothing.
func (n *nemesis) changeLayout(uint32) {
	n.publish(func(*api.Layout) {}, "nothing changes")
}

func (n *nemesis) cut(pairs [][2]uint32) {
	for _, pair := range pairs {
		n.Net.Cut(pair[0], pair[1])
	}
	n.later(func() {
		for _, pair := range pairs {
			n.Net.Mend(pair[0], pair[1])
		}
	})
}

// isolate leaves it to the clients, who go on asking it.
func (n *nemesis) isolate(id uint32) {
	var pairs [][2]uint32
	for _, other := range n.serverIDs() {
		if other != id {
			pairs = append(pairs, [2]uint32{id, other}, [2]uint32{other, id})
		}
	}
	n.cut(pairs)
}

// lull leaves the servers to their timers, and to the faults that follow.
func (n *nemesis) lull(uint32) {
	var pairs [][2]uint32
	for _, client := range idsFrom(firstUserID, userNodes+workerNodes) {
		for _, server := range n.serverIDs() {
			pairs = append(pairs, [2]uint32{client, server})
		}
	}
	n.cut(pairs)
}

func (n *nemesis) cutLinks(id uint32) {
	var pairs [][2]uint32
	for _, other := range idsFrom(1, auditorID) {
		pairs = append(pairs, [2]uint32{id, other}, [2]uint32{other, id})
	}
	n.cut(slices.DeleteFunc(pairs, func([2]uint32) bool { return n.Chance(0.6) }))
}

func (n *nemesis) dropAnswers(id uint32) {
	share := pick(n.cluster, []float64{0.3, 1})
	n.Net.Drop = func(from, _ uint32, message any) bool {
		_, isAnswer := message.(*api.Answer)
		return from == id && isAnswer && n.Chance(share)
	}
	n.later(func() { n.Net.Drop = nil })
}

func (n *nemesis) spoilNetwork(uint32) {
	n.Net.Loss, n.Net.Duplicate, n.Net.Straggle = n.Rand.Float64()/5, n.Rand.Float64()/5, n.Rand.Float64()/3
	n.later(func() { n.Net.Loss, n.Net.Duplicate, n.Net.Straggle = 0, 0, 0 })
}

func (n *nemesis) stallDisk(id uint32) {
	n.Node(id).StallDisk(longestFault)
	n.later(func() { n.Node(id).StallDisk(0) })
}

func (n *nemesis) slowDisk(id uint32) {
	n.Node(id).WorkTime.Max = 100 * time.Millisecond
	n.later(func() { n.Node(id).WorkTime.Max = time.Millisecond })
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
	n.later(func() { p.OnDisk(nil) })
}

func (n *nemesis) killWorker(id uint32) {
	n.Node(id).Kill()
	n.later(func() { n.startWorker(id) })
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

func (n *nemesis) restore(id uint32, backup *vfs.MemFS) {
	n.note("node %d gets an old disk", id)
	if n.Node(id).SwapDisk(backup); n.Chance(0.5) {
		n.Node(id).PowerCut() // so that its witness is gone too
	}
	n.restartLater(id)
}

// rewindUnseen lets a bare majority of a group write. Then the frail one forgets that, and the
// others who know go down: those that are left would make a majority that has never heard of it.
func (n *nemesis) rewindUnseen(id uint32) {
	hosted := n.servers[id].hosted
	if len(hosted) == 0 {
		return
	}
	peers := without(n.layout.Partition(pick(n.cluster, hosted).Group).Hosts(), id)
	n.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ignorant, knowing := peers[:len(peers)/2], peers[len(peers)/2:]
	backup := n.Node(id).CopyDisk()
	for _, peer := range ignorant {
		n.Node(peer).Kill()
	}
	n.Run(n.Draw(virtual.Span{Max: time.Second}))
	for _, peer := range knowing {
		n.kill(peer)
	}
	n.restore(id, backup)
	n.start(ignorant...)
}

func (n *nemesis) damage(id uint32) {
	node := n.Node(id)
	n.tainted[id] = true
	n.kill(id)
	// Pebble's write-ahead logs are empty and unused, and it deletes them at no fixed point.
	files := slices.DeleteFunc(node.Files(dataDir), func(path string) bool { return strings.HasSuffix(path, ".log") })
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

func (n *nemesis) skewClock(id uint32) {
	n.tainted[id] = true
	n.Node(id).Skew = pick(n.cluster, []time.Duration{-time.Hour, -time.Second, 0, time.Second, time.Hour})
	n.note("its clock is off by %v", n.Node(id).Skew)
}
