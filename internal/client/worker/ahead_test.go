package worker_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
)

// charge is a call that counts its executions.
func charge(run *keelson.Run, calls *atomic.Int32, result string) (string, error) {
	return keelson.Call(run, "charge", func(context.Context, string) (string, error) {
		calls.Add(1)
		return result, nil
	})
}

func (s site) steps(id string) int {
	history, err := s.client.RunHistory(s.t.Context(), id)
	check(s.t, err)
	return len(history.Steps)
}

func TestLastCallIsRecordedWithTheRunsEnd(t *testing.T) {
	t.Parallel()
	s, status := newSite(t), make(chan keelson.RunStatus, 1)
	observe := func(e keelson.StepEvent) {
		if e.Phase == keelson.StepAcknowledged && e.Kind == keelson.StepCall {
			info, _ := s.client.DescribeRun(t.Context(), e.RunID)
			status <- info.Status
		}
	}
	s.serve(keelson.WorkerOptions{Observe: observe}, func(run *keelson.Run, input string) (string, error) {
		return charge(run, new(atomic.Int32), input)
	})
	s.start("run", "paid")
	want(t, "the run, when its call is acknowledged", <-status, keelson.RunCompleted)
	want(t, "result and steps", fmt.Sprint(s.await("run"), s.steps("run")), "paid1")
}

func TestCallIsRecordedBeforeTheNextStepStarts(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		_, _ = charge(run, new(atomic.Int32), "")
		return keelson.Call(run, "look", func(context.Context, string) (string, error) { return fmt.Sprint(s.steps("run")), nil })
	})
	s.start("run", "")
	want(t, "steps that the second found recorded", s.await("run"), "1")
}

type unreadable struct{}

func (*unreadable) EncodeKeelson() ([]byte, error) { justEncoded.Store(true); return nil, nil }

// justEncoded lets only the decoding pass that checks an encoding.
var justEncoded atomic.Bool

func (*unreadable) DecodeKeelson([]byte) error {
	if justEncoded.Swap(false) {
		return nil
	}
	return errors.New("it cannot be read")
}

func TestCallIsRecordedThoughTheCodeAfterItBreaks(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		if run.ID() == "mismatch" {
			_, _ = keelson.Call(run, "charge", func(context.Context, string) (unreadable, error) { return unreadable{}, nil })
		}
		_, _ = charge(run, new(atomic.Int32), "")
		panic("boom")
	})
	for id, trouble := range map[string]error{"panic": keelson.ErrPanic, "mismatch": keelson.ErrMismatch} {
		s.start(id, "")
		s.until(id, func(info keelson.RunInfo) bool { return errors.Is(info.Err, trouble) })
		want(t, "steps after the "+id, s.steps(id), 1)
	}
}

// blob is stored as its own memory.
type blob []byte

func (b *blob) EncodeKeelson() ([]byte, error)  { return *b, nil }
func (b *blob) DecodeKeelson(data []byte) error { *b = bytes.Clone(data); return nil }

func TestCallIsRecordedAsItReturnedThoughItsBufferIsUsedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		buffer := blob("paid")
		got, _ := keelson.Call(run, "charge", func(context.Context, string) (blob, error) { return buffer, nil })
		copy(buffer, "lost")
		return string(got), keelson.Sleep(run, "until a replay", 300*time.Millisecond)
	})
	s.start("run", "")
	want(t, "the call's result at the replay", s.await("run"), "paid")
}

func TestLastCallThatIsRefusedDoesNotEndTheRunAsIfItWereNot(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var calls atomic.Int32
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		_, err := charge(run, &calls, strings.Repeat("x", api.MaxValueBytes+1))
		return fmt.Sprint(errors.Is(err, keelson.ErrTooLarge)), nil
	})
	s.start("run", "")
	info := s.until("run", func(info keelson.RunInfo) bool { return info.Err != nil || !info.EndedAt.IsZero() })
	want(t, "the run has ended", !info.EndedAt.IsZero(), false)
	want(t, "it is blocked for the result's size", errors.Is(info.Err, keelson.ErrPanic) && strings.Contains(info.Err.Error(), "the limit is"), true)
	want(t, "the call was made", calls.Load() > 0, true)
}

func TestACallSharesAnEntryWithTheWaitAfterIt(t *testing.T) {
	t.Parallel()
	const rounds = 20
	s, c := newSite(t), new(conversation)
	s.start("run", "")
	for _, word := range append(strings.Split(strings.Repeat("x", rounds), ""), "end") {
		check(t, errorOf(answer.Send(t.Context(), s.client, "run", word)))
	}
	s.serve(keelson.WorkerOptions{}, c.code)
	want(t, "result", s.await("run"), strings.Repeat("x", rounds))
	history, err := s.client.RunHistory(t.Context(), "run")
	check(t, err)
	shared := 0
	for i, step := range history.Steps {
		if step.Kind == keelson.StepCall && step.Time.Equal(history.Steps[i+1].Time) {
			shared++
		}
	}
	if shared < rounds-3 { // A call is recorded alone while a starved worker is unsure of its lease.
		t.Errorf("%d of %d calls were recorded at the same time as their waits", shared, rounds)
	}
}
