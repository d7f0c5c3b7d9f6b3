package gateway

import (
	"sync"
	"testing"

	"keelson.dev/keelson/api"
)

func TestAClientMayAskForTheTimeOnItsLeaseLink(t *testing.T) {
	t.Parallel()
	const rightMs = 1_800_000_000_000
	for sentMs, refused := range map[int64]bool{api.LongAgoMs: false, rightMs: true} {
		var all sync.Map
		var first, forLeases revisionProbe
		greeting, session := new(api.Answer), make([]byte, api.SessionBytes)
		first.begin(greeting, &all)
		forLeases.begin(new(api.Answer), &all)
		copy(session, greeting.SessionPrefix)
		sentAt := func(ms int64) *api.Call {
			return &api.Call{Command: api.Encode(&api.Command{Id: &api.RequestId{Session: session, FirstSentMs: ms}})}
		}
		if err := forLeases.check(sentAt(sentMs)); err != nil {
			t.Fatal(err)
		}
		if err := first.check(sentAt(rightMs)); (err != nil) != refused {
			t.Errorf("after a renewal that was sent at %d, the first connection gives %v", sentMs, err)
		}
	}
}
