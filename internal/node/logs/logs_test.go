package logs

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodIsCutShortAndHidesNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		logger, err := New(&out, "json", "info")
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			for i := range 100 {
				logger.With("partition", i).Warn("flood")
				logger.Info("news")
				logger.Debug("detail")
			}
			logger.Warn("other")
			time.Sleep(window)
		}
		for text, want := range map[string]int{`"msg":"flood"`: 40, `"dropped":80`: 1, "dropped": 1, "news": 200, "other": 2, "detail": 0} {
			if got := strings.Count(out.String(), text); got != want {
				t.Errorf("%s appears %d times, want %d", text, got, want)
			}
		}
	})
}
