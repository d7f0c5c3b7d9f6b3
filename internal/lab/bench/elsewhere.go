package bench

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"keelson.dev/keelson/internal/lab/bench/clocks"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/wire/trust"
)

// Nodes and parts that the benchmark has not started may be on other machines. It asks those for the time throughout.
// That gives the skew for the audit, and the times of the faults that somebody else makes.

const (
	// clockHeader is api.ClockHeader, which the releases that tools/baseline builds against lack.
	clockHeader = "Keelson-Clock"
	// clockTimeout bounds one question, so that a node which has lost its power is soon asked on a new connection.
	clockTimeout = 500 * time.Millisecond
	// firstReadingsTimeout is how long the set-up waits until all clocks are measured.
	firstReadingsTimeout = 30 * time.Second
	// silence is the Do of a fault that was only observed.
	silence = "silence"
)

// askClocks goes on until ctx ends.
func (r *run) askClocks(ctx context.Context) {
	if r.Addr != "" {
		for _, n := range r.source.Driver.Layout().Nodes {
			r.clocks.Expect(n.Addr)
			go r.askNodeClock(ctx, n.Addr)
		}
	}
	if r.Listen != "" {
		go func() {
			for ; ctx.Err() == nil; wait.For(ctx, clocks.AskEvery) {
				r.crew.askClocks()
			}
		}()
	}
}

func (c *crew) askClocks() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.seats {
		_ = s.orders.Encode(part.Order{Clock: time.Now().UnixMicro()}) // it may have been killed
	}
}

func (r *run) askNodeClock(ctx context.Context, addr string) {
	client := r.reach.HTTP(1)
	defer client.CloseIdleConnections()
	for ; ctx.Err() == nil; wait.For(ctx, clocks.AskEvery) {
		if reading, err := readClock(ctx, client, addr); err == nil {
			r.clocks.Add(addr, reading)
		}
	}
}

func readClock(ctx context.Context, client *http.Client, addr string) (r clocks.Reading, _ error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, trust.URL(addr)+"/livez", nil)
	if err != nil {
		return r, err
	}
	r.Asked = time.Now().UnixMicro()
	response, err := client.Do(request)
	if err != nil {
		return r, err
	}
	r.Answered = time.Now().UnixMicro()
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is used again
	r.Heard, err = strconv.ParseInt(response.Header.Get(clockHeader), 10, 64)
	r.Sent = r.Heard
	return r, err
}

// awaitClocks fails before the load if the audit would fail for the clocks after it.
func (r *run) awaitClocks(ctx context.Context) error {
	for began := time.Now(); ; wait.For(ctx, clocks.AskEvery) {
		_, err := r.clocks.Skew(time.Now())
		if !errors.Is(err, clocks.ErrUnread) || ctx.Err() != nil || time.Since(began) > firstReadingsTimeout {
			return err
		}
	}
}

// noteElsewhere gives the audit the skew, and counts each silence since the start as a fault.
func (r *run) noteElsewhere() (skew time.Duration) {
	if r.Addr == "" && r.Listen == "" {
		return 0
	}
	skew, err := r.clocks.Skew(time.Now())
	if r.audit.NoteSkew(skew, err); err == nil {
		r.say("The audit allows for a skew of %s between the clocks. Times in the figures may be off by as much.", skew)
	}
	for _, s := range r.clocks.Silences() {
		if from := s.From.Sub(r.source.Start); from > 0 {
			r.faults = append(r.faults, figures.Fault{Do: silence, On: s.Of, At: from.Seconds(), Undone: s.To.Sub(r.source.Start).Seconds()})
		}
	}
	return skew
}
