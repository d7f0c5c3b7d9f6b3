package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// catchUp hands Raft the applied entries that a lagging follower needs, at no cost to the others.
//
// Raft would read them on the loop, as many as the follower's window takes, and again for each
// heartbeat that is answered while it probes. Instead it is told that there are none unless they
// are in memory and the pace allows. It asks again with every proposal and acknowledgment.
//
// The pace is catchUpBytesPerSecond, on top of twice what is being proposed for each follower that lags, so
// that all of them gain at any load. It holds only while the group commits: otherwise the group is idle, or waits for them.
//
// A saturated leader's loop turns, and ticks, only a few times a second. So the pace counts time and not
// ticks, and both a burst and a read may be as large as the pace allows from one tick to the next.
type catchUp struct {
	// runs were read off the loop: one for each peer, and the newest. Being applied, they stay true.
	runs    [][]*raftpb.Entry
	reading bool
	usedAt  int64 // tick

	debt    int    // bytes that were handed out ahead of the pace
	commit  uint64 // at the last tick
	unpaced bool   // the group committed nothing in the last tick

	tickedAt time.Duration
	lagging  int // followers that needed applied entries at the last tick
	// allowed is what the pace has allowed since the last tick, and burst what it did between the last two.
	allowed, burst int
}

// isCatchUpRead tells the reads for a follower from those for applying and campaigning, which cannot wait.
func (r *Replica) isCatchUpRead(lo uint64) bool {
	return lo <= r.applied.index && lo >= r.firstIndex() && r.raft != nil && r.raft.BasicStatus().RaftState == raft.StateLeader
}

// catchUpEntries is as raft.Storage's Entries, but may give none.
func (r *Replica) catchUpEntries(lo, hi, maxSize uint64) (entries []*raftpb.Entry, err error) {
	c := &r.catchUp
	if c.debt > 0 {
		return nil, nil
	}
	c.usedAt = r.ticks
	maxSize = min(maxSize, catchUpAppendBytes)
	if r.log.InMemory(lo) {
		entries, err = r.log.Entries(lo, hi, maxSize)
	} else {
		entries = c.take(lo, hi, maxSize)
		if entries == nil && !c.reading {
			r.readAhead(lo)
		}
	}
	if !c.unpaced {
		for _, e := range entries {
			c.debt += len(e.Data)
		}
	}
	return entries, err
}

// take gives entries that were read ahead, or nil if lo is not among them.
func (c *catchUp) take(lo, hi, maxSize uint64) []*raftpb.Entry {
	for _, run := range c.runs {
		skip := lo - run[0].GetIndex() // wraps around if the run begins later
		if skip >= uint64(len(run)) {
			continue
		}
		run = run[skip:]
		n, size := 1, uint64(len(run[0].Data))
		for n < len(run) && run[n].GetIndex() < hi && size+uint64(len(run[n].Data)) <= maxSize {
			size += uint64(len(run[n].Data))
			n++
		}
		return run[:n:n]
	}
	return nil
}

// readAhead reads the entries from lo on off the loop, so that they are at hand when Raft asks again.
func (r *Replica) readAhead(lo uint64) {
	c, read := &r.catchUp, r.log.ReadLater(lo, r.applied.index, int64(r.catchUp.readBytes()))
	c.reading = true
	var run []*raftpb.Entry
	r.background(func() error {
		run, _ = read() // an error means something only if the entries are still in the log
		return nil
	}, func() {
		c.reading = false
		if !r.isCatchUpRead(lo) {
			return
		}
		if run == nil {
			var err error
			if run, err = r.log.Entries(lo, r.applied.index+1, catchUpAppendBytes); err != nil {
				r.Fail(err)
				return
			}
		}
		c.keep(run, lo, len(r.peers))
		r.prodFollowers()
	})
}

// keep adds the run that begins at lo. It drops the one that this continues, and all but one for each peer.
func (c *catchUp) keep(run []*raftpb.Entry, lo uint64, peers int) {
	c.runs = slices.DeleteFunc(c.runs, func(old []*raftpb.Entry) bool { return old[len(old)-1].GetIndex() == lo-1 })
	c.runs = append(c.runs[max(len(c.runs)-peers, 0):], run)
}

// prodFollowers has Raft ask for entries again in an idle group, as it does for a heartbeat's answer.
func (r *Replica) prodFollowers() {
	term := r.raft.BasicStatus().GetTerm()
	for _, p := range r.progress() {
		if p.next <= r.applied.index {
			r.sendRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &r.home.member, To: &p.id, Term: &term})
		}
	}
}

// readBytes is enough for the turns that pass until the next read has ended, and its entries are asked for.
func (c *catchUp) readBytes() int {
	return min(max(4*c.burst, minCatchUpReadBytes), maxCatchUpReadBytes)
}

// allow lets that many more bytes go.
func (c *catchUp) allow(bytes int) {
	c.allowed += bytes
	c.debt = max(c.debt-bytes, -max(c.burst, catchUpAppendBytes))
}

// proposed lets the followers that lag have twice as much each.
func (c *catchUp) proposed(bytes int) { c.allow(2 * bytes * max(c.lagging, 1)) }

func (r *Replica) tickCatchUp() {
	c, now := &r.catchUp, r.host.Mono()
	c.unpaced, c.commit = c.commit == r.commit, r.commit
	allowed := c.allowed
	c.burst, c.allowed, c.lagging = 0, 0, 0
	if c.usedAt != 0 && r.ticks-c.usedAt <= second {
		c.burst = min(allowed, maxInflightBytes)
		for _, p := range r.progress() {
			if p.next <= r.applied.index {
				c.lagging++
			}
		}
	}
	c.allow(int(min(now-c.tickedAt, time.Second).Seconds() * catchUpBytesPerSecond))
	c.tickedAt = now
	if c.unpaced {
		c.debt = 0
	}
	if r.ticks-c.usedAt > second {
		c.runs = nil
	}
}
