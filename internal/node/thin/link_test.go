package thin

import (
	"bytes"
	"context"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
)

// Whatever the bytes, a token that may only read gets no write past the check, and no read out of its namespace.
func FuzzRequests(f *testing.F) {
	id, put := &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 1}, &api.Put{Key: "k", Value: make([]byte, shortBytes)}
	f.Add(api.Encode(&api.ThinRequest{Tag: 1, Id: id, Kind: &api.ThinRequest_Command{Command: &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}}}}}))
	f.Add(api.Encode(&api.ThinRequest{Tag: 1, Kind: &api.ThinRequest_Query{Query: &api.Query{Namespace: "other", Kind: &api.Query_Get{Get: &api.Get{}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		ctx, end, err := lobby.New(t.Context(), 1<<30, nil).Enter(nil).Begin(t.Context(), len(data))
		if err != nil {
			t.Fatal(err)
		}
		defer end()
		r, refusal, err := new(link).decode(ctx, bytes.NewReader(data), len(data))
		l := &link{Client: Client{Namespace: "own", Grant: &api.Grant{Right: api.Right_RIGHT_READ, Namespace: "own"}}}
		if err == nil && refusal == nil && l.check(r) == nil && r.GetQuery().GetNamespace() != "own" && r.GetWatch() == nil && r.GetFindDead() == nil {
			t.Errorf("a reader may send %v", r)
		}
	})
}

func TestAPanicInARequestEndsOnlyItsLink(t *testing.T) {
	life, hangUp := context.WithCancel(t.Context())
	l := &link{hangUp: hangUp}
	l.spawn(life, func() { panic("a bug") })
	if l.running.Wait(); life.Err() == nil {
		t.Error("the link stays open, and its client waits for an answer")
	}
}
