package worker_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson"
)

// Large steps go straight to their sites, and small ones through the relay. Each is answered before
// home has recorded it, so the next one may come too early.
func TestLargeAndSmallStepsInEveryPartitionApplyOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const steps = 30
	s, large := newSite(t), strings.Repeat("x", 8<<10)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		for i := range steps {
			route := "{" + s.name("site", i%3) + "}"
			sum, err := keelson.Commit(run, "add", func(tx *keelson.Tx) (keelson.Result[int64], error) {
				notes.Append(tx, route, large[:i%2*len(large)])
				return counts.AddWithin(tx, route, 1, 0, steps/3-1), nil
			})
			got, _ := sum.Get()
			if refused := i >= steps-3; errors.Is(err, keelson.ErrOutOfBounds) != refused || !refused && got != int64(i/3+1) {
				return "", fmt.Errorf("step %d gave %d, %w", i, got, err)
			}
		}
		return "", nil
	})
	id := s.name("run", 0)
	s.start(id, "")
	s.await(id)
	for p := range 3 {
		end, err := notes.End(s.client.With(t.Context()), "{"+s.name("site", p)+"}")
		if check(t, err); end != steps/3-1 {
			t.Errorf("the stream in partition %d has %d records", p, end)
		}
	}
}
