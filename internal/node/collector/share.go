package collector

import (
	"cmp"
	"time"

	"keelson.dev/keelson/internal/node/resources"
)

const (
	// shareBytes is for the standard memory. A node of 1.5 GiB has as much, if its heap leaves room, and one of the least has none.
	shareBytes = 384 << 20
	// Garbage may take the heap up to ceilingPercent of the memory, which leaves a cycle time to end below the runtime's limit.
	ceilingPercent = 70
	// Cycles that are cycleGap apart cost too little to spend memory on.
	cycleGap = 4 * time.Second
)

// share is the garbage that a busy node may let gather on top of the usual. A cycle costs by what is live, and a node that is behind
// has more of that and allocates faster. So it would spend the most on collecting just when it is short of cores.
// journal/design/collector-share.md has the numbers.
type share struct {
	most, ceiling int64
	// room is what garbage should have at least below the runtime's limit, or 0 if there is no limit.
	room int64
}

var noShare share

func shareOf(memory resources.Memory) share {
	return share{
		most:    int64(memory.ScaleSpare(max(memory.Scale(shareBytes), shareBytes))),
		ceiling: int64(cmp.Or(memory, resources.StandardMemory)) * ceilingPercent / 100,
		room:    wantedRoom(memory),
	}
}

func usualGarbage(live int64) int64 { return max(live/3, minGarbage) }

// beside is as much of the share as fits beside so much live data.
func (s share) beside(live int64) int64 {
	return max(min(s.most, s.ceiling-live-usualGarbage(live)), 0)
}

// isDue tells whether to collect, so long after the last cycle.
func (s share) isDue(h heap, since time.Duration) bool {
	over := h.garbage - usualGarbage(h.live)
	return over > s.beside(h.live) || over > 0 && since >= cycleGap
}

// widen moves a goal of the runtime out of the share's way. The runtime may begin a cycle at 70% of the way to its goal.
func (s share) widen(percent int, live int64) int {
	return percent + int(150*s.beside(live)/(max(live, 0)+minGarbage))
}

// tightPercent is the runtime's goal in a flood. A node that is only behind may be taken for one, so the goal leaves the room
// wherever the limit bounds the memory anyway. Otherwise what the caches have given up would be of no use.
func (s share) tightPercent(live int64) int {
	return max(s.widen(tightPercent, live), int(150*s.room/(max(live, 0)+minGarbage)))
}
