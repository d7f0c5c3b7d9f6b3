package thin

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"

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
