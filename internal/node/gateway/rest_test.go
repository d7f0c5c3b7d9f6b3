package gateway

import (
	"testing"
	"testing/synctest"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/beat"
)

func TestOnlyACallThatWaitsForAnEntryAnywayIsLeftForTheBeat(t *testing.T) {
	for name, c := range map[string]struct {
		call  *api.Call
		swept int
	}{
		"a command":         {&api.Call{Command: []byte("c")}, 1},
		"a relay batch":     {&api.Call{Relay: []byte("r")}, 1},
		"a read that waits": {&api.Call{Query: api.Encode(&api.Query{Namespace: "n", WaitMs: 1})}, 1},
		"any other read":    {&api.Call{Query: api.Encode(&api.Query{Namespace: "n"})}, 0},
		"a long command":    {&api.Call{Command: make([]byte, sweptBytes)}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var readers beat.Readers
			readers.Admit(true)
			defer readers.Rouse()
			link, swept := new(Gateway).NewLocal(), 0
			go link.Rest(&readers, func(calls []*api.Call) bool { swept += len(calls); return true })
			synctest.Wait()
			link.send([]*api.Call{c.call})
			synctest.Wait()
			if readers.Sweep(); swept != c.swept || swept+len(link.queue) != 1 {
				t.Errorf("%s was swept %d times, and %d calls are left", name, swept, len(link.queue))
			}
		})
	}
}
