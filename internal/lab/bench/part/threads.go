package part

import (
	"context"
	"math"
	"runtime"
	"time"
)

const (
	// threadLoad is how busy a part's threads may be before it takes another.
	threadLoad = 0.75
	// A part looks at its load every loadEvery, and gives a thread back after calmTime without need of it.
	loadEvery = 100 * time.Millisecond
	calmTime  = time.Second
)

// fitThreads keeps the process to as few threads as its load needs, from least to most. With more,
// Go wakes one on another core for nearly every answer, which costs more than the answer.
func fitThreads(ctx context.Context, least, most int) {
	threads, used, at, needed := min(least, most), OwnCPU(), time.Now(), time.Now()
	runtime.GOMAXPROCS(threads)
	for ctx.Err() == nil {
		time.Sleep(loadEvery)
		before, then := used, at
		used, at = OwnCPU(), time.Now()
		cores := float64(used-before) / float64(at.Sub(then))
		if need := min(max(int(math.Ceil(cores/threadLoad)), least), most); need >= threads || at.Sub(needed) > calmTime {
			threads, needed = need, at
			runtime.GOMAXPROCS(threads)
		}
	}
}
