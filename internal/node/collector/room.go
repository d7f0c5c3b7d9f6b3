package collector

import (
	"runtime/metrics"
	"sync/atomic"

	"keelson.dev/keelson/internal/node/resources"
)

const (
	// The heap should leave the memory divided by roomShare for garbage. The collector's cost is the inverse of that room.
	// With more, the reads that a smaller cache adds cost as much as that saves. See journal/design/catching-up.md.
	roomShare = 6
	// Even a small one should leave leastRoom, since the runtime may begin a cycle when 70% of that is used.
	leastRoom = minGarbage * 3 / 2
	// Below shortRoom, the garbage of one cycle can take the process past its memory.
	shortRoom = leastRoom / 2
	// What has been given is taken back over about regrowCycles.
	regrowCycles = 8
	// askStep is more than a cache rounds off.
	askStep = 4 << 20
)

// Giver does without about so many bytes from now on, and tells how many that will be.
type Giver func(bytes int64) (given int64)

var giver atomic.Pointer[Giver]

// MakeRoomWith names the cache that gives way when live data leaves too little room below the runtime's limit. It may be nil.
// So it makes up for whatever grows with a backlog, whether a budget counts that or not.
func MakeRoomWith(g Giver) { giver.Store(&g) }

var shortages atomic.Uint64

// Shortages counts the cycles that have left garbage under shortRoom, and found that the Giver had no more to give.
// At each, all other caches should let go of what they can.
func Shortages() uint64 { return shortages.Load() }

// room keeps the garbage's room, as far as the Giver can.
type room struct{ wanted, asked int64 }

func wantedRoom(memory resources.Memory) int64 {
	if memory == 0 {
		return 0
	}
	return max(int64(memory)/roomShare, leastRoom)
}

// follow is called once after each cycle.
func (r *room) follow() {
	if give := giver.Load(); give != nil && *give != nil && r.wanted > 0 {
		r.ask(*give, roomLeft())
	}
}

// ask asks for hardly more than can be given, so the cache grows again as soon as there is room.
func (r *room) ask(give Giver, left int64) {
	lack := r.wanted - left
	if lack < 0 {
		lack /= regrowCycles
	}
	if r.asked = max(r.asked+lack, 0); r.asked > 0 || lack < 0 {
		most := give(r.asked) + askStep
		if r.asked > most && left < shortRoom {
			shortages.Add(1)
		}
		r.asked = min(r.asked, most)
	}
}

// roomLeft is what the limit leaves beside the live data, and beside all that is not the heap.
func roomLeft() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	of := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	besides := of(4) - of(1) - of(2) - of(3)
	return of(0) - besides - of(5)
}
