package fitness

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/base/latency"
)

type uncutNetwork struct{ Network }

func (uncutNetwork) CutLinks() int { return 0 }

func TestSlowCommitsAmongQuickOnesAreGroundsForAnExamination(t *testing.T) {
	w := New(Config{Network: uncutNetwork{}})
	var syncs, commits latency.Histogram
	for _, slowest := range []time.Duration{time.Millisecond, 200 * time.Millisecond} {
		for _, took := range []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, slowest} {
			commits.Add(took)
		}
		w.Sample(&syncs, &commits)
		if suspect := w.signs().exceed(signs{}); suspect != (slowest > time.Millisecond) {
			t.Errorf("with one commit of %v in four, whether the leader is examined is %t", slowest, suspect)
		}
	}
}
