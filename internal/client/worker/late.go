package worker

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// maxLateBytes bounds the results in lateSuccesses. The oldest make room.
const maxLateBytes = 32 << 20

// lateSuccesses has the results of calls that succeeded after they had been abandoned. If the worker comes to another
// attempt while the call is still open, it records such a result, and does not make the call once more.
type lateSuccesses struct {
	mu      sync.Mutex
	results []lateSuccess
	bytes   int
}

type lateSuccess struct {
	key    string
	result []byte
}

func (l *lateSuccesses) add(key string, result []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.results, l.bytes = append(l.results, lateSuccess{key, bytes.Clone(result)}), l.bytes+len(result)
	for len(l.results) > api.MaxAbandonedAttempts || l.bytes > maxLateBytes {
		l.removeLocked(0)
	}
}

func (l *lateSuccesses) take(key string) (result []byte, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.results, func(s lateSuccess) bool { return s.key == key }); i >= 0 {
		return l.removeLocked(i), true
	}
	return nil, false
}

func (l *lateSuccesses) has(key string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.results, func(s lateSuccess) bool { return s.key == key })
}

func (l *lateSuccesses) removeLocked(i int) []byte {
	result := l.results[i].result
	l.results, l.bytes = slices.Delete(l.results, i, i+1), l.bytes-len(result)
	return result
}

// succeededLate keeps the result of an abandoned call, and tells whether the next attempt is under way here. It cuts that short.
func (w *worker) succeededLate(key string, result []byte) bool {
	w.late.add(key, result)
	w.executions.mu.Lock()
	var next *execution
	for next = w.executions.first; next != nil && next.step.key != key; {
		next = next.next
	}
	w.executions.mu.Unlock()
	if next != nil {
		next.expire(false)
	}
	return next != nil
}

// lateStep is what sendLate needs of a call. It does not keep the run in memory.
func (s *step) lateStep() *api.Step {
	step := proto.CloneOf(&api.Step{Hold: s.run.Hold, Place: &s.place, Name: s.name, Kind: s.kind, LateFor: s.run.Incarnation})
	step.Hold.RunId = strings.Clone(step.Hold.RunId) // It may lie in the frame that brought the history.
	return step
}

// sendLate gives home the result of an abandoned call, since the run may be with another worker, or with none.
// Home puts that off while a holder is at work in another branch. If it fails, the call is made again under its key.
func (w *worker) sendLate(step *api.Step, key string, result []byte) {
	if !w.Driver.HasFormat(openedCallsSince) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	step.Result = result
	if _, err := w.Driver.Do(ctx, &api.Command{Namespace: w.Namespace, Step: step}); err == nil {
		w.late.take(key)
	} else if driver.Refusal(err).GetCode() == api.Code_CODE_WRONG_STATUS && w.late.has(key) {
		time.AfterFunc(jitter(time.Second), w.contained(func() { w.sendLate(step, key, result) }))
	}
}

// orLateSuccess gives an earlier attempt's success in place of a failure, if there has been one.
func (s *step) orLateSuccess(attempt Attempt) Attempt {
	if attempt.Failure != nil {
		if result, ok := s.run.worker.late.take(s.key); ok {
			return Attempt{Result: result}
		}
	}
	return attempt
}
