package driver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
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

func TestOneReaderAsksForAllWhileTheKeyIsBusy(t *testing.T) {
	for busy, askers := range map[bool]int32{true: 1, false: 100} {
		synctest.Test(t, func(t *testing.T) {
			l := new(Driver).lineOf(keyName{key: "k"})
			l.asking = true
			asking := joinLine(t, l, 100)
			time.Sleep(linePatience * 3 / 4)
			l.endAsking(busy)
			time.Sleep(linePatience * 3 / 4)
			if got := asking.Load(); got != askers {
				t.Errorf("%d readers ask after an answer without a turn, with busy %v; want %d", got, busy, askers)
			}
		})
	}
}

func TestReadersStayInALineThatGetsTurnsThoughItsSwapsLose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(Driver).lineOf(keyName{key: "k"})
		l.asking = true
		left := joinLine(t, l, 100)
		for turn := range uint64(5) {
			time.Sleep(linePatience * 3 / 4)
			l.lock()
			l.begin(&api.KeyValue{Key: "k"}, turn+1, 0)
			l.letGo()
			l.unlock()
		}
		if got := left.Load(); got != 0 {
			t.Errorf("%d readers have left the line", got)
		}
	})
}

// joinLine has readers wait in a line, and counts those who have stopped waiting.
func joinLine(t *testing.T, l *turnLine, readers int) *atomic.Int32 {
	var done atomic.Int32
	for range readers {
		go func() {
			l.lock()
			l.wait(t.Context(), len(l.waiting))
			done.Add(1)
		}()
	}
	synctest.Wait()
	return &done
}
