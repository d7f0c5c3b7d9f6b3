package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThePatienceForSlowMessagesDoublesOnceForEachRoundAndIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p SlowPatience
		for _, want := range []int{slowMessagePatience, 2 * slowMessagePatience, 4 * slowMessagePatience} {
			if got := p.beats(); got != want {
				t.Fatalf("got %d beats, want %d", got, want)
			}
			p.ranOut(want)
			p.ranOut(want) // Another connection has fallen silent at the same time.
		}
		time.Sleep(slowPatienceMemory + time.Second)
		if got := p.beats(); got != slowMessagePatience {
			t.Errorf("after a quiet minute, got %d beats", got)
		}
	})
}
