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

func TestARestartWithALaterMonotonicClockDoesNotMoveLogTime(t *testing.T) {
	const seen, restarted = time.Minute, 30 * 24 * time.Hour
	then := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	now, last := then+time.Second.Microseconds(), position{term: 1, index: 1}
	c := clock{
		newest: last, arrived: seen.Microseconds(), recalled: seen.Microseconds(),
		reached: now - restarted.Microseconds(), agedTo: restarted.Microseconds(),
	}
	c.offset.ceiling = c.reached + maxSkew
	c.observe(last, stamp{time: then, ceiling: then}, restarted)
	c.takeOver(restarted, 2)
	if got := c.stamp(now, restarted.Microseconds()); got.time != now || got.steady != now-then {
		t.Errorf("a second after %d, the stamp is %+v", then, got)
	}
}

func TestOneSlowClockOfABareMajorityDoesNotHideAnOutage(t *testing.T) {
	const seen, restarted = time.Minute, 2 * time.Minute
	then := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	now, last := then+(restarted-seen).Microseconds(), position{term: 1, index: 1}
	c := clock{newest: last, arrived: seen.Microseconds(), recalled: seen.Microseconds(), agedTo: restarted.Microseconds()}
	c.offset.ceiling = now - restarted.Microseconds()
	c.reached = c.offset.ceiling - time.Hour.Microseconds()
	c.observe(last, stamp{time: then, ceiling: then}, restarted)
	c.takeOver(restarted, 2)
	if behind := now - c.stamp(now, restarted.Microseconds()).time; behind < 0 || behind > maxSkew {
		t.Errorf("log time is %v behind", time.Duration(behind)*time.Microsecond)
	}
}
