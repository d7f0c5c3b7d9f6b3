package driver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderLeavesOnlyALineInWhichNobodyGetsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(Driver).lineOf(keyName{key: "k"})
		l.asking, l.unanswered = true, 1
		time.AfterFunc(linePatience/2, func() { (&Turn{line: l, unanswered: true}).answered(true) })
		began := time.Now()
		l.lock()
		if _, inLine := l.wait(t.Context(), 0); inLine || time.Since(began) != 2*linePatience {
			t.Errorf("after %v, in line: %v", time.Since(began), inLine)
		}
	})
}
