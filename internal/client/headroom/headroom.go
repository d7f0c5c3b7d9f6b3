// Package headroom lets a busy worker's process collect its garbage less often.
//
// Such a process keeps few bytes alive and allocates many, so Go collects ten times a second, and each collection holds up
// the steps that meet it. Go lets the heap grow by as much as is alive. So a busy worker keeps some blocks alive that it
// never touches, and garbage gets that much more room. No setting of the runtime is changed. journal/design/headroom.md has the numbers.
package headroom

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// maxBytes bounds the memory that all of a process's workers cost in this way.
	maxBytes   = 128 << 20
	blockBytes = 16 << 20
	// The heap is given room for what the process allocates in collectEvery.
	collectEvery = 2 * time.Second
	lookEvery    = time.Second
	// Stacks are the dearest to scan, and a worker that is behind has thousands. So each of their bytes adds roomPerStackByte.
	roomPerStackByte = 16
	// A worker is busy if it has begun busySteps since the last look, and idle if it has not for idleLooks in a row.
	busySteps = 100
	idleLooks = 5
	// The memory of a container can be changed while it runs.
	limitLife = time.Minute
)

// process counts the blocks of all workers.
var process struct {
	sync.Mutex
	blocks int
}

// reading is the state of the process at a look.
type reading struct {
	// allocated is all that ever was, live is as of the last collection, and mapped is what the runtime has of the system.
	allocated, live, mapped int64
	// stacks is how much of the goroutines' stacks the last collection has scanned.
	stacks int64
	// tuned says that the user has set GOGC or GOMEMLIMIT.
	tuned bool
}

func read() reading {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/scan/stack:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return reading{
		allocated: value(0), live: value(1), mapped: value(2) - value(3), stacks: value(6),
		tuned: value(4) != 100 || value(5) != math.MaxInt64 || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "",
	}
}

// memoryLimit is that of the container, or else of the machine.
func memoryLimit() int64 {
	limit := uint64(math.MaxInt64)
	for _, find := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if bytes, err := find(); err == nil && bytes > 0 {
			limit = min(limit, bytes)
		}
	}
	return int64(limit)
}

// keeper has one worker's blocks.
type keeper struct {
	read        func() reading
	memoryLimit func() int64
	blocks      [][]byte
	// allocated is as of the last look, with the blocks that were made then.
	allocated int64
	calmLooks int
	limit     int64
	limitAt   time.Time
}

// Keep holds blocks for a worker until ctx ends. takeSteps gives the number of steps that it has begun since the last call.
func Keep(ctx context.Context, takeSteps func() int64) {
	(&keeper{read: read, memoryLimit: memoryLimit}).keep(ctx, takeSteps)
}

func (k *keeper) keep(ctx context.Context, takeSteps func() int64) {
	k.allocated = k.read().allocated
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-looks.C:
		}
		if had := len(k.blocks); k.look(takeSteps() >= busySteps, ctx.Err() != nil) == 0 && had > 0 {
			runtime.GC() // An idle process would keep the blocks, and the garbage, for minutes.
		}
	}
}

// look makes or drops blocks, and says how many the worker has then.
func (k *keeper) look(busy, stopping bool) int {
	if k.calmLooks++; busy {
		k.calmLooks = 0
	}
	now := k.read()
	process.Lock()
	defer process.Unlock()
	held, others := int64(process.blocks)*blockBytes, process.blocks-len(k.blocks)
	n := len(k.blocks)
	if busy {
		// It shrinks only gradually, since the load may be back at once.
		needed := (now.allocated-k.allocated)*int64(collectEvery/lookEvery) + now.stacks*roomPerStackByte - max(now.live-held, 0)
		n = max(int(needed/blockBytes)-others, n-1, 0)
	}
	if now.tuned || stopping || k.calmLooks >= idleLooks {
		n = 0
	}
	if n > 0 {
		// The runtime counts each block twice, as itself and as the garbage that it makes room for. Half of the limit is left to whatever Go does not count.
		free := k.currentLimit()/2 - max(now.mapped-2*held, 0)
		n = max(min(n, int(min(free, maxBytes)/costOfBlock)-others), 0)
	}
	k.allocated = now.allocated
	for len(k.blocks) < n {
		k.blocks, k.allocated = append(k.blocks, newBlock()), k.allocated+blockBytes
	}
	k.blocks, process.blocks = slices.Delete(k.blocks, n, len(k.blocks)), others+n
	return n
}

func (k *keeper) currentLimit() int64 {
	if k.limit == 0 || time.Since(k.limitAt) > limitLife {
		k.limit, k.limitAt = k.memoryLimit(), time.Now()
	}
	return k.limit
}
