package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestATerminatedForkSetsACopiedSignalAsideOnlyIfItsSourceDoesNotAnswerForIt(t *testing.T) {
	for name, source := range map[string]struct {
		actsOnIt bool
		stop     api.Control_Action
		letters  int
	}{
		"the source has acted on it":        {true, pause, 0},
		"the source has set it aside":       {false, terminate, 1},
		"the fork has taken it over unused": {false, pause, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			h.step("0", call("book", ""))
			c.send(keyed(h.id(), "go"))
			h.step("1", signalOr("s", minute))
			if source.actsOnIt {
				h.step("2", call("ship", ""))
			}
			c.control(h.id(), source.stop)
			c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 2})
			c.control(in(home, "fork"), terminate)
			c.settle()
			want(t, "dead letters", len(c.undelivered()), source.letters)
		})
	}
}

func TestAForkKnowsTheKeysOfTheSignalsThatItHasCopied(t *testing.T) {
	c, w, h := story(t)
	for _, at := range []string{"0", "1"} {
		c.send(keyed(h.id(), at))
		h.read(at)
	}
	fork := w.forkOf(h, 1)
	want(t, "the one that it has", c.send(keyed(fork.id(), "0")), "duplicate")
	want(t, "the one that it lacks", c.send(keyed(fork.id(), "1")), "accepted")
}
