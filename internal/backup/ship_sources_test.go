package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyANodeWhoseFailureHasCostTimeIsAskedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s sources
		want := func(when string, partition uint32, order string) {
			t.Helper()
			if got := fmt.Sprint(s.order(partition, []string{"a", "b", "c"})); got != order {
				t.Errorf("%s, partition %d has the order %s, and not %s", when, partition, got, order)
			}
		}
		want("at first", 1, "[b c a] 3")
		s.noteFailure("a", time.Millisecond)
		want("after a quick failure", 0, "[a b c] 3")
		s.noteFailure("a", time.Second)
		want("beside a suspect", 0, "[b c a] 2")
		time.Sleep(suspectTime)
		want("a while later", 0, "[a b c] 3")
	})
}
