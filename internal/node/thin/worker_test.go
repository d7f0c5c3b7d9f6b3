package thin

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/remote"
)

func TestAWorkersPingDoesNotWaitForMemory(t *testing.T) {
	const budget = 3 << 20
	over, end := context.WithCancel(t.Context())
	end() // So any wait fails at once.
	l := &link{Client: Client{Memory: lobby.New(over, budget, nil).Enter(nil)}, worker: remote.New(over, remote.Link{})}
	l.Memory.Hold(budget / 2)
	ping := api.Encode(&api.ThinRequest{Kind: &api.ThinRequest_Worker{Worker: &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: &api.RemotePing{}}}}})
	if err := l.read(over, bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(len(ping))), ping...))); err != nil {
		t.Fatal(err)
	}
}

func TestAWorkerIsExcusedForAWhileIfItsFrameWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 3 << 20
		over, end := context.WithCancel(t.Context())
		end() // So nobody is evicted.
		memory := lobby.New(over, budget, nil)
		l, other := &link{Client: Client{Memory: memory.Enter(nil)}, worker: remote.New(over, remote.Link{})}, memory.Enter(nil)
		result := &api.FromWorker{Kind: &api.FromWorker_Result{Result: &api.RemoteResult{Result: make([]byte, 64<<10)}}}
		frame := api.Encode(&api.ThinRequest{Kind: &api.ThinRequest_Worker{Worker: result}})
		for _, freed := range []bool{true, false} {
			other.Hold(budget / 2)
			read := make(chan error)
			go func() {
				read <- l.read(t.Context(), bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)))
			}()
			if time.Sleep(9 * time.Second); !l.unread.Load() {
				t.Error("its silence is held against it")
			}
			if freed {
				other.Hold(-budget / 2)
			}
			if err := <-read; (err == nil) != freed || l.unread.Load() {
				t.Fatalf("the read gave %v, and whether it is still excused is %v", err, l.unread.Load())
			}
		}
	})
}

func TestReadsLeaveRoomForRepliesAndWaitsForReads(t *testing.T) {
	l := &link{Client: Client{Memory: lobby.New(t.Context(), 48<<20, nil).Enter(func() {})}, cancels: map[uint64]context.CancelFunc{}}
	for _, read := range []*api.ThinRequest{{WaitMs: 1}, {}} {
		before := len(l.cancels)
		for !l.isCrowded(read) && l.Memory.TryReserve(bufferBytes) {
			l.cancels[uint64(len(l.cancels))] = nil
		}
		if len(l.cancels) == before || !l.Memory.Fits(2*api.MaxValueBytes) {
			t.Fatalf("the link went from %d to %d requests, which leave no room", before, len(l.cancels))
		}
	}
}
