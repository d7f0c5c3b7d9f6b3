package gossip

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
)

// callDelay is how long a call takes to arrive, in the tests' virtual time.
const callDelay = time.Millisecond

// town is a cluster of which only the gossip runs.
type town struct {
	nodes         []*api.Node
	at            map[string]*resident
	calls, bodies atomic.Int64
}

type resident struct {
	nodepbconnect.UnimplementedGossipHandler
	*Gossip
	town    *town
	handler http.Handler
	layout  atomic.Pointer[api.Layout]
	frozen  atomic.Bool
}

func newTown(t *testing.T, size int) *town {
	w := &town{at: map[string]*resident{}}
	for i := range size {
		w.nodes = append(w.nodes, &api.Node{Addr: fmt.Sprint(i)})
	}
	for _, n := range w.nodes {
		r := &resident{town: w}
		r.Gossip = New(Config{
			Addr: n.Addr, Client: &http.Client{Transport: r}, Layout: r.layout.Load,
			Learn: func(_ string, layout *api.Layout) { r.learn(layout) }, Diverged: func(string, uint64, uint64) bool { return false },
		})
		_, r.handler = nodepbconnect.NewGossipHandler(r)
		r.learn(&api.Layout{Version: 1})
		w.at[n.Addr] = r
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, r := range w.at {
		running.Go(func() { r.Run(t.Context()) })
	}
	time.Sleep(2 * waveGap)
	return w
}

// learn puts back the nodes, which Compare leaves out for speed.
func (r *resident) learn(layout *api.Layout) {
	next := &api.Layout{ClusterId: "town", Version: layout.Version, Nodes: r.town.nodes}
	for old := r.layout.Load(); old.GetVersion() < next.Version; old = r.layout.Load() {
		if r.layout.CompareAndSwap(old, next) {
			r.Spread()
		}
	}
}

func (r *resident) Compare(_ context.Context, theirs *nodepb.Version) (*nodepb.Comparison, error) {
	answer := r.Answer(theirs)
	if layout := answer.Layout; layout != nil {
		r.town.bodies.Add(1)
		answer.Layout = &api.Layout{ClusterId: layout.ClusterId, Version: layout.Version}
	}
	return answer, nil
}

func (r *resident) RoundTrip(request *http.Request) (*http.Response, error) {
	r.town.calls.Add(1)
	time.Sleep(callDelay)
	callee := r.town.at[request.URL.Host]
	if r.frozen.Load() || callee.frozen.Load() {
		<-request.Context().Done()
		return nil, errors.New("no answer")
	}
	request.Header.Del("Accept-Encoding")
	response := httptest.NewRecorder()
	callee.handler.ServeHTTP(response, request)
	return response.Result(), nil
}

// behind counts the nodes that are not frozen, and do not have the version.
func (w *town) behind(version uint64) (n int) {
	synctest.Wait()
	for _, r := range w.at {
		if !r.frozen.Load() && r.layout.Load().Version < version {
			n++
		}
	}
	return n
}

func TestAWaveReachesEveryNodeInFewHopsFromAnywhere(t *testing.T) {
	for size, hops := range map[int]time.Duration{2: 1, 5: 1, 6: 2, 15: 2, 16: 2, 100: 4, 1000: 5} {
		synctest.Test(t, func(t *testing.T) {
			w := newTown(t, size)
			for version := uint64(2); version < 5; version++ {
				w.bodies.Store(0)
				w.at[fmt.Sprint(rand.N(size))].learn(&api.Layout{Version: version})
				time.Sleep(hops * 2 * callDelay)
				if n := w.behind(version); n > 0 {
					t.Fatalf("%d of %d nodes are behind after %d hops", n, size, hops)
				}
				if time.Sleep(2 * waveGap); w.bodies.Load() > int64(size)*11/10 {
					t.Fatalf("the layout was sent %d times to %d nodes", w.bodies.Load(), size)
				}
			}
		})
	}
}

func TestFrozenNodesDelayNoWaveAndAreFoundLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 200)
		for i := 1; i < 200; i += 7 {
			w.at[fmt.Sprint(i)].frozen.Store(true)
		}
		w.at["0"].learn(&api.Layout{Version: 2})
		if time.Sleep(waveGap); w.behind(2) > 0 {
			t.Fatalf("%d nodes are behind", w.behind(2))
		}
		time.Sleep(2 * callTime)
		for _, r := range w.at {
			r.frozen.Store(false)
		}
		if time.Sleep(5 * chatEvery); w.behind(2) > 0 {
			t.Fatalf("%d nodes were not found", w.behind(2))
		}
	})
}

func TestABurstOfChangesCostsFewWaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, changes, waves = 100, 500, 5
		w := newTown(t, size)
		w.calls.Store(0)
		for i := range uint64(changes) {
			w.at["7"].learn(&api.Layout{Version: 2 + i})
			time.Sleep(waves * waveGap / changes)
		}
		if time.Sleep(2 * waveGap); w.behind(1+changes) > 0 || w.calls.Load() > 2*waves*(fanOut+1)*size {
			t.Fatalf("%d nodes are behind after %d calls", w.behind(1+changes), w.calls.Load())
		}
	})
}

func TestAnotherClusterIsToldNothing(t *testing.T) {
	g := New(Config{Layout: func() *api.Layout { return &api.Layout{ClusterId: "ours", Version: 5} }})
	if answer := g.Answer(&nodepb.Version{ClusterId: "theirs", Version: 1, Fetch: true}); answer.Version != nil || answer.Layout != nil {
		t.Fatalf("it was told %v", answer)
	}
}
