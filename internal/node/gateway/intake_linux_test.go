package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// grudgingMemory makes every other batch that the clock reads wait.
type grudgingMemory struct {
	g             *Gateway
	swept, waited atomic.Int64
	refused       atomic.Bool
}

func (*grudgingMemory) Hold(int)      {}
func (*grudgingMemory) Fits(int) bool { return true }
func (*grudgingMemory) Scarce() bool  { return false }
func (*grudgingMemory) Release(int)   {}

func (*grudgingMemory) FitsAnswer(int) bool { return true }
func (*grudgingMemory) CountsWaits() bool   { return false }
func (*grudgingMemory) BeginWait(int) bool  { return true }
func (*grudgingMemory) EndWait(int)         {}

func (m *grudgingMemory) ReserveForMany(ctx context.Context, size int) error {
	return m.Reserve(ctx, size)
}

func (m *grudgingMemory) TryReserve(int) bool {
	if m.g.Clock.Clients.IsSweeping() && m.swept.Add(1)%2 == 0 {
		m.refused.Store(true)
		return false
	}
	return true
}

// Reserve would wait for ever if the clock were its caller.
func (m *grudgingMemory) Reserve(context.Context, int) error {
	for m.g.Clock.Clients.IsSweeping() {
		runtime.Gosched()
	}
	if m.refused.Swap(false) {
		m.waited.Add(1)
	}
	return nil
}

func TestTheClockReadsABusyClientInOrderAndNeverWaitsForItsMemory(t *testing.T) {
	t.Parallel()
	var link *Local
	layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
	g := New(1, layout, func(context.Context, uint32, Target) (Link, error) { return link, nil })
	defer g.Close()
	link = g.NewLocal()
	g.Clock.Follow(1, func() {})
	defer g.Clock.Leave(1)
	memory := &grudgingMemory{g: g}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := transport.Accept(w, r); err == nil {
			g.Serve(t.Context(), conn, Client{Refusals: new(Refusals), Memory: memory})
		}
		link.Close()
	}))
	defer server.Close()
	client, err := transport.Dial(t.Context(), server.Listener.Addr().String(), "/", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	for tag := uint64(1); memory.waited.Load() < 2; tag++ {
		slot := uint32(tag % api.Slots)
		if err := client.SendNow(&api.Call{Tag: tag, Slot: slot, Command: []byte("c")}); err != nil {
			t.Fatal(err)
		}
		if calls, err := link.Receive(); err != nil || len(calls) != 1 || calls[0].Slot != slot {
			t.Fatalf("call %d has come as %v, with the error %v", tag, calls, err)
		}
	}
}
