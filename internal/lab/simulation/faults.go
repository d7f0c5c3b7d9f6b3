package simulation

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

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
	{"crash ahead of the disk of", (*nemesis).crashAheadOfDisk},
	{"fail the log syncs of", (*nemesis).failSyncs},
	{"fill the disk of", (*nemesis).fillDisk},
}

var frailFaults = []fault{
	{"wipe", (*nemesis).wipe},
	{"rewind", (*nemesis).rewind},
	{"rewind, with the newest writes out of reach,", (*nemesis).rewindUnseen},
	{"move to another machine, and back to the folder left behind,", (*nemesis).relocate},
	{"rewind one folder of", (*nemesis).rewindFolder},
	{"damage", (*nemesis).damage},
	{"skew the clock of", (*nemesis).skewClock},
}

var workerFaults = []fault{
	{"kill worker", (*nemesis).killWorker},
	{"withhold layouts from worker", (*nemesis).withholdLayouts},
	{"freeze worker", (*nemesis).pause},
	{"cut some links of worker", (*nemesis).cutLinks},
}

// restartLater may strike again while the node recovers, which is when it installs snapshots.
func (n *nemesis) restartLater(id uint32) {
	n.undoLater(func() {
		n.start(id)
		if n.Node(id).Process() != nil && n.Chance(0.15) {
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

func (n *nemesis) pause(id uint32) {
	p := n.Node(id).Process()
	p.Pause()
	n.undoLater(p.Resume)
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
	n.undoLater(func() {
		for _, pair := range pairs {
			n.Net.Mend(pair[0], pair[1])
		}
	})
}

// isolate cuts a server off from its peers, but not from the clients, who go on asking it.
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
	n.undoLater(func() { n.Net.Drop = nil })
}

func (n *nemesis) spoilNetwork(uint32) {
	n.Net.Loss, n.Net.Duplicate, n.Net.Straggle = n.Rand.Float64()/5, n.Rand.Float64()/5, n.Rand.Float64()/3
	n.undoLater(func() { n.Net.Loss, n.Net.Duplicate, n.Net.Straggle = 0, 0, 0 })
}

func (n *nemesis) killWorker(id uint32) {
	n.Node(id).Kill()
	n.undoLater(func() { n.startWorker(id) })
}

func (n *nemesis) skewClock(id uint32) {
	n.tainted[id] = true
	n.Node(id).Skew = pick(n.cluster, []time.Duration{-time.Hour, -time.Second, 0, time.Second, time.Hour})
	n.note("its clock is off by %v", n.Node(id).Skew)
}

// withholdLayouts leaves a node to act on an old one.
func (n *nemesis) withholdLayouts(id uint32) {
	n.deaf[id] = true
	n.undoLater(func() { delete(n.deaf, id) })
}

func (n *nemesis) stopDirectory(uint32) {
	n.directoryBack = n.Now() + longestFault
	n.undoLater(func() { n.directoryBack = 0 })
}

// crashAtFork strikes as the next replica has applied one, and is making its child's folder.
func (n *nemesis) crashAtFork(uint32) {
	n.onFork = func(id uint32) {
		n.note("node %d crashes at a fork", id)
		pick(n.cluster, []func(uint32){n.kill, n.cutPower, n.cutAllPower})(id)
	}
}

func (n *nemesis) handOverTo(id uint32) {
	heir := pick(n.cluster, n.serverIDs())
	n.onReplicas(id, func(p *partition.Partition) { p.HandOverTo(heir) })
}
