package part

import (
	"context"
	"math"
	"runtime"
	"syscall"
	"time"
)

const (
	// A part looks at its load every loadEvery, and gives a thread back after calmTime without need of it.
	loadEvery = 100 * time.Millisecond
	calmTime  = time.Second
	// A generator with more than backlogGoroutines has a backlog.
	backlogGoroutines = 2 * maxPerPartition
)

// threadsFor is how many threads a part needs to use so many cores. The generator, which a reservation waits
// for, has at least two, so that it goes on while its collector has one. The gateway may have
// one. Busier threads than these let queues grow.
func threadsFor(role Role, cores float64) int {
	least := 2
	if role == Gateway {
		least = 1
	}
	return max(int(math.Ceil(cores/0.6)), least)
}

// fitThreads keeps the process to as few threads as its load needs, and at most so many. With more,
// Go wakes one on another core for nearly every answer, which costs more than the answer.
func fitThreads(ctx context.Context, role Role, most int) {
	threads := min(threadsFor(role, 0), most)
	used, at := OwnCPU(), time.Now()
	needed := at // when all of the threads last were
	runtime.GOMAXPROCS(threads)
	for ctx.Err() == nil {
		time.Sleep(loadEvery)
		before, then := used, at
		used, at = OwnCPU(), time.Now()
		cores := float64(used-before) / float64(at.Sub(then))
		need := min(threadsFor(role, cores), most)
		// With a backlog, the threads must be there before the next collection: runtime.GOMAXPROCS waits for the end
		// of one that has begun. And on a crowded machine, a generator that is behind does not look busy.
		if role == Generator && runtime.NumGoroutine() > backlogGoroutines {
			need = most
		}
		if need >= threads || at.Sub(needed) > calmTime {
			threads, needed = need, at
			runtime.GOMAXPROCS(threads)
		}
	}
}

// OwnCPU is what this process has used.
func OwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ballast makes collections rare, however small the live heap. Unless Go finds that it must
// clear it, it is never touched, and only the garbage takes memory.
func ballast() []byte { return make([]byte, 256<<20) }
