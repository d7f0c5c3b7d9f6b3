package scrub

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThePaceFollowsTheData(t *testing.T) {
	for stored, want := range map[int64]time.Duration{0: 128 * time.Second, 100 << 30: 128 * time.Second, 2700 << 30: 24 * time.Second, 1 << 50: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, began := Pace{Stored: func() int64 { return stored }}, time.Now()
			for range 1024 + 1 {
				if err := p.wait(t.Context(), 1<<20); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began).Round(time.Second); took != want {
				t.Errorf("with %d GiB stored, one takes %v, want %v", stored>>30, took, want)
			}
		})
	}
}
