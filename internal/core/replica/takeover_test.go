package replica

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/base/format"
)

// Log time was an hour ahead, and the replica has stayed up while a vouch waited for the clocks to pass it.
func TestLogTimeIsNotAheadOfTheClocksAfterAVouchHasWaitedForThem(t *testing.T) {
	const waited = time.Hour + time.Second
	began := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	c := clock{reached: began.UnixMicro(), agedTo: waited.Microseconds()}
	c.observe(position{term: 1, index: 1}, stamp{time: began.Add(time.Hour).UnixMicro()}, 0)
	c.takeOver(waited, 1<<format.EraBits)
	now := began.Add(waited).UnixMicro()
	if got := c.stamp(now, waited.Microseconds()).time; got != now {
		t.Errorf("numbers would leap to %v beyond the time", time.Duration(got-now)*time.Microsecond)
	}
}
