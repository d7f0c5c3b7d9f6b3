package hosting

import (
	"sync"
	"time"
)

const (
	// The next replica asks to join once less than joinOverlapBytes are left to fetch. Its offer takes about as long as those.
	joinOverlapBytes = 128 << 20
	// A turn in which nothing has come for joinPatience goes on, but keeps nobody waiting.
	joinPatience = 5 * time.Second
	// A snapshot that has yet to be offered is taken to be as large as the largest of the last joinMemory. So small ones go side by side.
	joinMemory = time.Minute
)

// JoinLine is a node's replica.JoinLine. The zero value is ready.
type JoinLine struct {
	mu        sync.Mutex
	turns     map[uint32]joinTurn
	largest   int64
	largestAt time.Time
}

type joinTurn struct {
	offered bool
	left    int64
	movedAt time.Time
}

// MayAsk is that of replica.JoinLine.
func (j *JoinLine) MayAsk(group uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	now, expected, left := time.Now(), j.largest, int64(0)
	if now.Sub(j.largestAt) > joinMemory {
		expected = joinOverlapBytes
	}
	for _, turn := range j.turns {
		switch {
		case now.Sub(turn.movedAt) > joinPatience:
		case turn.offered:
			left += turn.left
		default:
			left += expected
		}
	}
	if left >= joinOverlapBytes {
		return false
	}
	if j.turns == nil {
		j.turns = map[uint32]joinTurn{}
	}
	j.turns[group] = joinTurn{movedAt: now}
	return true
}

// Fetching is that of replica.JoinLine.
func (j *JoinLine) Fetching(group uint32, left, size int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	now := time.Now()
	if size >= j.largest || now.Sub(j.largestAt) > joinMemory {
		j.largest, j.largestAt = size, now
	}
	if turn := j.turns[group]; !turn.offered || turn.left != left {
		j.turns[group] = joinTurn{offered: true, left: left, movedAt: now}
	}
}

// Leave is that of replica.JoinLine.
func (j *JoinLine) Leave(group uint32) {
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.turns, group)
}
