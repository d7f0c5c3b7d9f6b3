package hosting_test

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/hosting"
)

// turnsGiven has many groups ask.
func turnsGiven(line *hosting.JoinLine, from uint32) (n int) {
	for group := from; group < from+100; group++ {
		if line.MayAsk(group) {
			n++
		}
	}
	return n
}

func TestLargeSnapshotsAreFetchedOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 30
		var line hosting.JoinLine
		want := func(when string, from uint32, turns int) {
			t.Helper()
			if got := turnsGiven(&line, from); got != turns {
				t.Errorf("%s, %d have got a turn, and not %d", when, got, turns)
			}
		}
		want("at first", 1, 1)
		for left := int64(size); left >= size/4; left -= size / 8 {
			line.Fetching(1, left, size)
			time.Sleep(4 * time.Second)
			want("while one gets on", 2, 0)
		}
		line.Fetching(1, size/16, size)
		want("near its end", 2, 1)
		line.Leave(1)
		time.Sleep(6 * time.Second)
		want("once the next is stuck", 3, 1)
	})
}

func TestSmallSnapshotsAreFetchedSideBySide(t *testing.T) {
	var line hosting.JoinLine
	line.MayAsk(1)
	line.Fetching(1, 1<<20, 1<<20)
	if got := turnsGiven(&line, 2); got != 100 {
		t.Errorf("only %d have got a turn", got)
	}
}
