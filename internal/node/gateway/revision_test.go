package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

func TestAClientIsRefusedOnlyIfItCannotHaveLearnedTheTimeElsewhere(t *testing.T) {
	t.Parallel()
	const rightMs, firstSweep = 1_800_000_000_000, 250 * time.Millisecond
	for name, c := range map[string]struct {
		after   time.Duration
		sentMs  int64
		refused bool
	}{
		"it asks for the time":                    {sentMs: api.LongAgoMs},
		"it ignores the greeting's":               {after: firstSweep / 2, sentMs: rightMs, refused: true},
		"its lease link has reached another node": {after: firstSweep, sentMs: rightMs},
	} {
		synctest.Test(t, func(t *testing.T) {
			var probe revisionProbe
			greeting, session := new(api.Answer), make([]byte, api.SessionBytes)
			probe.begin(greeting)
			copy(session, greeting.SessionPrefix)
			time.Sleep(c.after)
			for _, ms := range []int64{c.sentMs, rightMs} {
				call := &api.Call{Command: api.Encode(&api.Command{Id: &api.RequestId{Session: session, FirstSentMs: ms}})}
				if err := probe.check(call); (err != nil) != c.refused {
					t.Errorf("%s, and a command that was sent at %d gives %v", name, ms, err)
				}
			}
		})
	}
}
