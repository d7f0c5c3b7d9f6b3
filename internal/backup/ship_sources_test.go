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
		s.noteRead(logSource{0, "a"}, 90*time.Millisecond)
		s.noteRead(logSource{0, "b"}, time.Millisecond)
		want("among quick nodes", 0, "[a b c] 3")
		want("among quick nodes", 1, "[b c a] 3")
		s.noteRead(logSource{0, "a"}, 2*time.Second)
		want("after its slow read", 0, "[b c a] 3")
		want("after another's slow read", 3, "[a b c] 3")
		s.noteFailure("b", time.Millisecond)
		want("after a quick failure", 0, "[b c a] 3")
		s.noteFailure("b", logTurn)
		want("beside a suspect", 0, "[c a b] 2")
		want("beside a suspect", 3, "[a c b] 2")
		time.Sleep(suspectTime)
		want("a while later", 0, "[a b c] 3")
	})
}
