package backup

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"path"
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

// chunksBy answers all at once, but for chunks, which take a link of their own.
type chunksBy struct{ link http.RoundTripper }

func (c chunksBy) RoundTrip(r *http.Request) (*http.Response, error) {
	if path.Base(r.URL.Path) == "ReadCopy" && c.link != nil {
		return c.link.RoundTrip(r)
	}
	response, err := freezing{at: time.Now().Add(time.Hour)}.RoundTrip(r)
	if err == nil && path.Base(r.URL.Path) == "ListCopy" {
		var listed []byte
		listed, err = (&api.Copy{Files: []*api.CopyFile{{Name: "rows", Size: 1}}}).MarshalVT()
		response.Body = io.NopCloser(bytes.NewReader(listed))
	}
	return response, err
}

// dripping gives an answer of a minute, by a byte a second.
type dripping struct{}

func (dripping) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := (&api.Chunk{Data: make([]byte, 60)}).MarshalVT()
	body, link := io.Pipe()
	go func() {
		for i := 0; i < len(answer) && sleep(r.Context(), time.Second) == nil; i++ {
			_, _ = link.Write(answer[i : i+1])
		}
		link.CloseWithError(r.Context().Err())
	}()
	context.AfterFunc(r.Context(), func() { link.CloseWithError(r.Context().Err()) })
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": r.Header["Content-Type"]}, Body: body}, err
}

func TestABackupLeavesASlowNodeOnlyForAQuickOne(t *testing.T) {
	for other, isLeft := range map[chunksBy]bool{{}: true, {dripping{}}: false} {
		synctest.Test(t, func(t *testing.T) {
			job := Job{Client: &http.Client{Transport: nodeLinks{"source:1": chunksBy{dripping{}}, "other:1": other}}, Progress: func(Progress) {}}
			f := &fetch{copy: new(api.Copy), hosts: []string{"source:1", "other:1"}, source: "source:1", overdue: make(chan struct{}), taking: &taking{
				Job: job, to: endless{}, copied: job.meter("copying", 0),
				paces: map[string]*rate.Limiter{"source:1": rate.NewLimiter(rate.Inf, 0)},
				heard: &hearing{bytes: map[string]*atomic.Int64{"source:1": new(atomic.Int64)}},
			}}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			if err := f.transferUnlessFrozen(ctx); (ctx.Err() == nil) != isLeft || isLeft && !isNodeError(err) {
				t.Errorf("beside %v, the transfer ends with %v", other, err)
			}
		})
	}
}
