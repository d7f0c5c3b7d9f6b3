package driver

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

func (n *scriptedNodes) answerAfter(delay time.Duration) {
	n.set(func() {
		n.instead = func(conn *transport.Conn, call *api.Call) {
			time.AfterFunc(delay, func() { _ = conn.Send(&api.Answer{Tag: call.Tag, Partition: 1, Leader: 1, Index: 1}) })
		}
	})
}

func TestNothingIsSentAgainToANodeThatGrowsSlowAndStillAnswers(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		for delay := 600 * time.Millisecond; delay < 8*time.Second; delay += delay / 2 {
			n.answerAfter(delay)
			n.wantWay(1, delay, arrival{node: 1})
		}
	})
}

func TestANodeThatWasSlowIsLeftAsSoonAsEverOnceItHasBeenPrompt(t *testing.T) {
	timeToLeave := func(wasSlow bool) (took time.Duration) {
		withNodes(t, 3, Options{}, func(n *scriptedNodes) {
			if wasSlow {
				n.answerAfter(3 * sweepEvery)
				n.ask(1, 0)
				n.set(func() { n.instead = nil })
			}
			n.use(5, 1)
			n.set(func() { n.mute[1] = true })
			_, took = n.ask(1, 0)
		})
		return took
	}
	if usual, took := timeToLeave(false), timeToLeave(true); took > usual {
		t.Errorf("it was left after %v, and one that was never slow after %v", took, usual)
	}
}
