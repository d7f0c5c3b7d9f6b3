package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogIsReadFromItsQuickestNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s sources
		want := func(when string, partition uint32, order string) {
			t.Helper()
			if got := fmt.Sprint(s.order(partition, []string{"a", "b", "c"})); got != order {
				t.Errorf("%s, partition %d has the order %s, and not %s", when, partition, got, order)
			}
		}
		s.note("a", 90*time.Millisecond)
		s.note("b", time.Millisecond)
		want("among quick nodes", 0, "[a b c] 3")
		want("among quick nodes", 1, "[b c a] 3")
		s.note("a", 2*time.Second)
		want("after a slow read", 0, "[b c a] 3")
		s.suspect("b")
		s.note("b", time.Millisecond)
		want("beside a suspect", 0, "[c a b] 2")
		time.Sleep(suspectTime)
		want("a while later", 0, "[a b c] 3")
	})
}
