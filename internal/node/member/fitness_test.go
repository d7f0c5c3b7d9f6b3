package member

import (
	"testing"
	"time"
)

func TestStallsNeitherHideASlowLinkNorPassForOne(t *testing.T) {
	const ms = time.Millisecond
	for times, want := range map[pingTimes]time.Duration{
		{whole: 61 * ms, awake: 3 * ms, echo: ms}:      60 * ms, // stopped now and then, behind a slow link
		{whole: 61 * ms, awake: 3 * ms, echo: 90 * ms}: 3 * ms,  // waiting for the scheduler at every step
	} {
		if got := times.ofLink(); got != want {
			t.Errorf("%+v gives %v, not %v", times, got, want)
		}
	}
}
