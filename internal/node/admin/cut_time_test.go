package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

func TestACutsTimeIsOneAtWhichAllLeadersWerePaused(t *testing.T) {
	const near, far = time.Millisecond, 70 * time.Millisecond
	for _, delays := range [][]time.Duration{{near, near, far}, {near, far, far}, {far, far, far}} {
		synctest.Test(t, func(t *testing.T) {
			began, arrivals, layout := time.Now(), make(cutAnswers, len(delays)), new(api.Layout)
			for i, delay := range delays {
				layout.Partitions = append(layout.Partitions, new(api.Partition))
				time.AfterFunc(2*delay, func() { arrivals.Answer([]*api.Answer{{Tag: uint64(i), TimeMs: began.Add(delay).UnixMilli()}}) })
			}
			paused, err := arrivals.await(t.Context(), layout)
			if at := time.UnixMilli(logTimeOf(paused)); err != nil || at.Before(began.Add(far)) || at.After(time.Now()) {
				t.Errorf("with the delays %v, the cut's time is %v after it began: %v", delays, at.Sub(began), err)
			}
		})
	}
}
