package beat

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxResting bounds the time of a sweep. Further readers go on reading for themselves.
const maxResting = 256

// Readers are goroutines that rest, while another does their work in sweeps. The zero value admits none.
type Readers struct {
	admitting, sweeping atomic.Bool

	mu      sync.Mutex
	resting []reader
}

type reader struct {
	poll   func() bool
	roused chan struct{}
}

// Admit says whether readers may begin to rest. Those that rest already need Rouse.
func (r *Readers) Admit(admitting bool) { r.admitting.Store(admitting) }

// IsAdmitting spares a reader its preparations for a Rest that would end at once.
func (r *Readers) IsAdmitting() bool { return r.admitting.Load() }

// IsSweeping is true from the beginning of a Sweep to its end.
func (r *Readers) IsSweeping() bool { return r.sweeping.Load() }

// Rest has each sweep call poll, until that reports false, Rouse is called, or something comes from interrupt, which may be nil.
// poll runs only within this call, and so may use whatever belongs to the caller.
func (r *Readers) Rest(interrupt <-chan struct{}, poll func() (stay bool)) {
	r.mu.Lock()
	if !r.IsAdmitting() || len(r.resting) >= maxResting {
		r.mu.Unlock()
		return
	}
	roused := make(chan struct{})
	r.resting = append(r.resting, reader{poll, roused})
	r.mu.Unlock()
	select {
	case <-roused:
	case <-interrupt:
		r.rouseIf(func(each reader) bool { return each.roused == roused })
	}
}

// Sweep polls for every reader that rests.
func (r *Readers) Sweep() {
	r.sweeping.Store(true)
	r.rouseIf(func(each reader) bool { return !each.poll() })
	r.sweeping.Store(false)
}

// Rouse ends every rest.
func (r *Readers) Rouse() { r.rouseIf(func(reader) bool { return true }) }

func (r *Readers) rouseIf(pick func(reader) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.resting = slices.DeleteFunc(r.resting, func(each reader) bool {
		picked := pick(each)
		if picked {
			close(each.roused)
		}
		return picked
	})
}
