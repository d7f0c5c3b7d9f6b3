package member

import (
	"context"
	"errors"
	"testing"

	"keelson.dev/keelson/internal/node/detour"
)

// Node 2 judges its leader, node 1. Node 3 is the third.
func TestOnlyALeaderThatIsWorseOffIsAskedToHandOver(t *testing.T) {
	for name, test := range map[string]struct {
		fails func(node, via uint32, round int) bool
		shut  bool
	}{
		"the leader's port is shut":     {func(node, _ uint32, _ int) bool { return node == 1 }, true},
		"all certificates have expired": {func(uint32, uint32, int) bool { return true }, false},
		"the follower's is shut too":    {func(node, _ uint32, _ int) bool { return node != 3 }, false},
		"only one link is cut":          {func(node, via uint32, _ int) bool { return node == 1 && via == 0 }, false},
		"the fault passes":              {func(node, _ uint32, round int) bool { return node == 1 && round < reachRounds }, false},
	} {
		round := 1
		network := detour.Config{
			Helpers: func(uint32) []uint32 {
				round++
				return []uint32{3}
			},
			Ping: func(_ context.Context, node uint32, way detour.Way) error {
				if test.fails(node, way.Via, round) {
					return errors.New("no connection")
				}
				return nil
			},
		}
		if shut := isShut(t.Context(), 2, 1, false, network, 0); shut != test.shut {
			t.Errorf("%s: the verdict is %v", name, shut)
		}
	}
}

// The third node is down. A leader that merely calls is not at fault.
func TestTheLeadersCallStandsInForAThirdNode(t *testing.T) {
	for _, test := range []struct{ called, answers, shut bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		network := detour.Config{
			Helpers: func(uint32) []uint32 { return []uint32{3} },
			Ping: func(_ context.Context, _ uint32, way detour.Way) error {
				if way.Via == 0 && test.answers {
					return nil
				}
				return errors.New("no connection")
			},
		}
		if shut := isShut(t.Context(), 2, 1, test.called, network, 0); shut != test.shut {
			t.Errorf("%+v: the verdict is %v", test, shut)
		}
	}
}
