package partition

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAClaimThatOpensNoCallsIsRefusedOnceItsWorkerMustKnowOfTheRaise(t *testing.T) {
	const nowMs = 1_000_000_000
	for name, test := range map[string]struct {
		layout         *api.Layout
		opens, refused bool
	}{
		"founded in format 13":  {layout: &api.Layout{Format: 13}, refused: true},
		"it opens its calls":    {layout: &api.Layout{Format: 13}, opens: true},
		"in format 12":          {layout: &api.Layout{Format: 12}},
		"sent before the raise": {layout: &api.Layout{Format: 13, RaisedMs: nowMs + 1}},
		"sent just after it":    {layout: &api.Layout{Format: 13, RaisedMs: nowMs - 1000}},
		"sent long after it":    {layout: &api.Layout{Format: 13, RaisedMs: nowMs - raiseReachesWorkersMs}, refused: true},
	} {
		claim := &api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{OpensCalls: test.opens}}}
		cmd := &api.Command{Id: &api.RequestId{FirstSentMs: nowMs}, Effects: []*api.Effect{claim}}
		if got := isOldWorkersClaim(cmd, test.layout); got != test.refused {
			t.Errorf("%s: refused is %v", name, got)
		}
	}
}
