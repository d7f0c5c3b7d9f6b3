package remote

import (
	"context"
	"sync"
	"time"
)

const (
	// A node that stops gives the steps in progress noticeTime, and waits up to dismissTime for the leases to be given up.
	noticeTime  = time.Second
	dismissTime = 4 * time.Second
)

// Roster has the workers of one node.
type Roster struct {
	dismissed context.Context
	dismiss   context.CancelFunc
	// mu orders each worker's entry with Dismiss.
	mu      sync.Mutex
	working sync.WaitGroup
}

// NewRoster makes an empty one.
func NewRoster() *Roster {
	r := new(Roster)
	r.dismissed, r.dismiss = context.WithCancel(context.Background())
	return r
}

// Dismiss has every worker hand its runs back and hang up. Leases that were left to run out would count as crashes against those runs.
func (r *Roster) Dismiss(ctx context.Context) {
	r.mu.Lock()
	r.dismiss()
	r.mu.Unlock()
	ctx, done := context.WithTimeout(ctx, dismissTime)
	go func() {
		defer done()
		r.working.Wait()
	}()
	<-ctx.Done()
}

// enter gives nil if the workers have been dismissed.
func (r *Roster) enter(w *Worker) (leave func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dismissed.Err() != nil {
		return nil
	}
	r.working.Add(1)
	forget := context.AfterFunc(r.dismissed, func() {
		w.stop()
		time.AfterFunc(noticeTime, func() { close(w.overdue) })
	})
	return func() {
		forget()
		r.working.Done()
	}
}

// Overdue is for worker.Remote.
func (w *Worker) Overdue() <-chan struct{} { return w.overdue }
