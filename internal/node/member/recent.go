package member

import (
	"context"
	"maps"
	"sync"
	"time"

	"keelson.dev/keelson/internal/node/peers"
)

// recentTime is how long after its start a measurement is given to others. It is less than a round of an examination.
const recentTime = 300 * time.Millisecond

// recent lets all of a node's replicas share one measurement of each thing. The zero value is ready.
type recent[Key comparable, Value any] struct {
	mu    sync.Mutex
	byKey map[Key]*measurement[Value]
}

type measurement[Value any] struct {
	began time.Time
	// over is set under recent.mu, before done is closed.
	over  bool
	done  chan struct{}
	value Value
}

// get gives the zero value if ctx ends first. measure goes on for the others, for at most peers.AskTime, or until life ends.
func (r *recent[Key, Value]) get(ctx, life context.Context, key Key, measure func(context.Context) Value) (value Value) {
	r.mu.Lock()
	if r.byKey == nil {
		r.byKey = map[Key]*measurement[Value]{}
	}
	maps.DeleteFunc(r.byKey, func(_ Key, m *measurement[Value]) bool { return m.over && time.Since(m.began) > recentTime })
	m := r.byKey[key]
	if m == nil {
		m = &measurement[Value]{began: time.Now(), done: make(chan struct{})}
		r.byKey[key] = m
		go func() {
			defer close(m.done)
			ctx, cancel := context.WithTimeout(life, peers.AskTime)
			defer cancel()
			m.value = measure(ctx)
			r.mu.Lock()
			defer r.mu.Unlock()
			m.over = true
		}()
	}
	r.mu.Unlock()
	select {
	case <-m.done:
		return m.value
	case <-ctx.Done():
		return value
	}
}
