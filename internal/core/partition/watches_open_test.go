//go:build open

package partition_test

import (
	"fmt"
	"testing"
)

func TestWatchesThatComeOneAfterAnotherReadTheirGapOnce(t *testing.T) {
	d := newDesk(t)
	from := d.put("first")
	d.putMany(2000)
	before := d.p.ViewsWork()
	d.watch("user", from)
	once := d.p.ViewsWork() - before
	for i := range 100 {
		want(t, "an answer", d.reply(d.watch(fmt.Sprint("user", i), from+uint64(i))) != nil, false)
	}
	if all := d.p.ViewsWork() - before; all > 2*once {
		t.Errorf("one watch takes %d of work, and 101 take %d", once, all)
	}
}
