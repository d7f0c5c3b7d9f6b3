package backup

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup/marks"
)

func TestReadsAreSpreadBetweenMarksAndNeverDelayTheNext(t *testing.T) {
	from := &marks.Mark{Entries: []marks.Entry{{Partition: 1, Index: 100}, {Partition: 2, Index: 5000}}}
	to := &marks.Mark{Entries: []marks.Entry{{Partition: 1, Index: 700}, {Partition: 2, Index: 5400}, {Partition: 3, Index: 5300}}}
	for _, c := range []struct {
		name                  string
		reads, entries, bytes int
		want                  time.Duration
	}{
		{"half of much log takes half of the spread", 50, 10, 1 << 20, 2 * time.Second},
		{"a split's child does not stretch it", 300, 10, 1 << 20, 4 * time.Second},
		{"little log is not held back", 2, 500, 1 << 20, 125 * time.Millisecond},
	} {
		var began, due time.Time
		p := newPace(from, to, 6*time.Second, began)
		for range c.reads {
			due = p.after(c.entries, c.bytes)
		}
		if got := due.Sub(began); got != c.want {
			t.Errorf("%s: the last read is due after %v, and not %v", c.name, got, c.want)
		}
	}
}

func TestNoIntervalMakesTheNextShipperWaitLong(t *testing.T) {
	if waits := deadAfter(time.Hour); waits > 15*time.Second || beatAfter(time.Hour) > waits/2 {
		t.Errorf("after marks an hour apart it waits for %v, and the shipper beats after %v", waits, beatAfter(time.Hour))
	}
}
