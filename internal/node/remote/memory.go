package remote

import (
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// branchBytes is about what a branch costs in stack, steps and small frames.
	branchBytes = 32 << 10
	// laneBytes and claimsPerLane were measured on idle workers.
	laneBytes, claimsPerLane = 52 << 10, 5
	// itemBytes is about what a decoded event, or a read, costs besides its size.
	itemBytes = 384
	// maxKeptValueBytes bounds the values that the node keeps for a commit which has read them.
	maxKeptValueBytes = 1 << 10
	// Runs and their reads leave as much free as they take, up to maxSpareBytes. They could not end if their results found no room.
	maxSpareBytes = 5 * api.MaxCommandBytes
	// After lackTime a worker claims again though there is still no room for what it lacked, since smaller runs may fit.
	lackTime = 2 * time.Second
)

// room is what a worker's runs have of the node's memory for clients.
type room struct {
	taken atomic.Int64
	// lacked is the size of what has last found no room, until there is.
	lacked atomic.Int64
	// overdrawnBy is the one attempt whose reads need not leave any room to spare.
	overdrawnBy atomic.Pointer[attempt]
}

// Admit is for worker.Remote.
func (w *Worker) Admit(activation *api.Activation) (grow func(bytes int) bool, free func()) {
	size := branchBytes + activation.SizeVT() + len(activation.History)*itemBytes
	if !w.reserve(size) {
		return nil, nil
	}
	return func(bytes int) bool {
		if !w.reserve(bytes) {
			w.lacked.Store(int64(size + bytes))
			return false
		}
		size += bytes
		return true
	}, func() { w.release(size) }
}

// NeverFits is for worker.Remote.
func (w *Worker) NeverFits(has, more int) bool {
	never := branchBytes+has+more+min(has, maxSpareBytes) > w.link.Memory.Most()
	if never {
		w.lacked.Store(0)
	}
	return never
}

// ownBytes is about what a worker takes before it has any run. Each partition has a lane, a lease, and claims that repeat the hello.
func ownBytes(hello *api.RemoteHello, layout *api.Layout) int {
	return len(layout.DataPartitions()) * (laneBytes + claimsPerLane*hello.SizeVT())
}

// take is reserve, and gives what undoes that, or nil.
func (w *Worker) take(size int) (free func()) {
	if !w.reserve(size) {
		return nil
	}
	return func() { w.release(size) }
}

// reserve reports false if there is no room. The worker then claims nothing until there is.
func (w *Worker) reserve(size int) bool {
	if w.mayBorrow(size) {
		w.link.Memory.Hold(size)
	} else if !w.fits(size) || !w.link.Memory.TryReserve(size) {
		w.lacked.Store(int64(size))
		return false
	}
	w.taken.Add(int64(size))
	return true
}

// overdraw is for a read that reserve has refused. A run that takes half of the room could otherwise never read at all.
func (w *Worker) overdraw(a *attempt, size int) bool {
	if w.overdrawnBy.CompareAndSwap(nil, a); w.overdrawnBy.Load() != a || a.readBytes > api.MaxCommandBytes || !w.link.Memory.FitsAnswer(size) {
		return false
	}
	w.link.Memory.Hold(size)
	w.taken.Add(int64(size))
	return true
}

func (w *Worker) release(size int) {
	w.taken.Add(int64(-size))
	w.link.Memory.Hold(-size)
}

// mayBorrow lets a worker that has no run take one, even if other clients' waits have filled the pool.
func (w *Worker) mayBorrow(size int) bool {
	return w.taken.Load() == 0 && w.link.Memory.FitsAnswer(size)
}

func (w *Worker) fits(size int) bool {
	return w.mayBorrow(size) || w.link.Memory.Fits(size+int(min(w.taken.Load(), maxSpareBytes)))
}

// hasRoomAgain asks for some to spare. Otherwise each run that ends would let a whole claim in, only to be handed back.
func (w *Worker) hasRoomAgain() bool {
	size := w.lacked.Load()
	return size == 0 || w.hasRoomFor(size) && w.lacked.CompareAndSwap(size, 0)
}

func (w *Worker) hasRoomFor(size int64) bool { return w.fits(int(size + w.taken.Load()/4)) }
