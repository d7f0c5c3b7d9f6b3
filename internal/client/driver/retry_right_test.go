package driver

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestARetryRightThatIsNeverReleasedRunsOutAndItsKeyIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(Driver)
		var stuck []*RetryRight
		for range retryRightsPerKey {
			stuck = append(stuck, d.AwaitRetryRight(t.Context(), "test", "k"))
		}
		impatient, cancel := context.WithTimeout(t.Context(), retryRightTime/2)
		defer cancel()
		other := d.AwaitRetryRight(impatient, "test", "other")
		if !other.IsFor("other") {
			t.Error("the rights of one key kept out a loser on another")
		}
		other.Release()
		if d.AwaitRetryRight(impatient, "test", "k") != nil {
			t.Error("there was a right too many")
		}

		next := d.AwaitRetryRight(t.Context(), "test", "k")
		synctest.Wait()
		for _, right := range stuck {
			if right.IsFor("k") {
				t.Error("a right that has run out is still held")
			}
			right.Release()
		}
		next.Release()
		if len(d.retryRights.keys) != 0 {
			t.Errorf("%d keys are remembered after everyone has left", len(d.retryRights.keys))
		}
	})
}
