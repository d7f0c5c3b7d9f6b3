package backup

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"keelson.dev/keelson/api"
)

// freezing is two nodes that give empty answers, until the source freezes.
type freezing struct{ at time.Time }

func (f freezing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "source:1" && !time.Now().Before(f.at) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {r.Header.Get("Content-Type")}}, Body: http.NoBody}, nil
}

// endless reads a chunk each second.
type endless struct{ destination }

func (endless) transfer(ctx context.Context, f *fetch) error {
	for ; ; time.Sleep(time.Second) {
		if _, err := f.readChunk(ctx, &api.CopyFile{Size: 1}, 0); err != nil {
			return err
		}
	}
}

func TestABackupLeavesANodeThatFreezesLateInATransfer(t *testing.T) {
	for _, after := range []time.Duration{5 * time.Second, time.Minute} {
		t.Run(after.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := freezing{at: time.Now().Add(after)}
				job := Job{Client: &http.Client{Transport: nodes}, Progress: func(Progress) {}}
				f := &fetch{copy: new(api.Copy), hosts: []string{"source:1", "other:1"}, source: "source:1", taking: &taking{
					Job: job, to: endless{}, copied: job.meter("copying", 0),
					paces: map[string]*rate.Limiter{"source:1": rate.NewLimiter(rate.Inf, 0)},
					heard: &hearing{bytes: map[string]*atomic.Int64{"source:1": new(atomic.Int64)}},
				}}
				err := f.transferUnlessFrozen(t.Context())
				if waited := time.Since(nodes.at); waited < 0 || waited > chunkSilence/2 {
					t.Errorf("the transfer ended %v after the freeze: %v", waited, err)
				}
			})
		})
	}
}
