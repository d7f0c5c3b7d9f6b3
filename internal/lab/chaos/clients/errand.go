package clients

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"strconv"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// plan is the input of an errand, a workflow that takes one step of every kind.
type plan struct {
	Token string
	// Home is the stream on the run's own route. Far is one that many runs contend for.
	Home, Far, Mailbox string
	Child              string
	Nap, Race          time.Duration
	// Early means that the signal was acknowledged before the run was started, and so must win.
	Early bool
}

// effect is the result of each of an errand's commits: what it appended, and at which offset if it knows.
type effect struct{ Stream, Value, Offset string }

var (
	errand = keelson.NewWorkflow[plan, string]("errand")
	chore  = keelson.NewWorkflow[plan, string]("chore")
	nudge  = keelson.NewSignal[string]("nudge")
)

func (r workerRecord) errand(run *keelson.Run, p plan) (string, error) {
	run.Compensate(func(run *keelson.Run) error { return tallyStep(run, "undo", p.Far, p) })
	var child keelson.Child[string]
	for _, step := range []func() error{
		func() error { return tallyStep(run, "home", p.Home, p) },
		func() error { return keelson.Sleep(run, "nap", p.Nap) },
		func() error { return tallyStep(run, "far", p.Far, p) },
		func() (err error) {
			child, err = chore.StartChild(run, "child", p.Child, p, keelson.StartOptions{})
			return err
		},
		func() error { return awaitNudge(run, p) },
		func() error {
			return keelson.Parallel(run, "both",
				func(run *keelson.Run) error { return mailStep(run, p) },
				func(run *keelson.Run) error { return r.callStep(run, "first call") })
		},
		func() error { return r.callStep(run, "second call") },
	} {
		if err := step(); err != nil {
			return "", err
		}
	}
	return child.Wait(run)
}

func tallyStep(run *keelson.Run, name, stream string, p plan) error {
	_, err := commitTally(run, name, stream, p.Token)
	return err
}

func commitTally(run *keelson.Run, name, stream, token string) (effect, error) {
	return keelson.Commit(run, name, func(tx *keelson.Tx) (effect, error) {
		value := token + "/" + name
		offset, err := tally(tx, stream, value)
		return effect{stream, value, strconv.FormatUint(offset, 10)}, err
	})
}

func mailStep(run *keelson.Run, p plan) error {
	_, err := keelson.Commit(run, "mail", func(tx *keelson.Tx) (effect, error) {
		letter := effect{Stream: p.Mailbox, Value: p.Token + "/mail"}
		_, err := streams.AppendTx(tx.Outbox(), letter.Stream, letter.Value)
		return letter, err
	})
	return err
}

// awaitNudge races the one signal, which is sent several times, against a timer.
func awaitNudge(run *keelson.Run, p plan) error {
	token, err := nudge.Wait(run, p.Race)
	if errors.Is(err, keelson.ErrTimeout) && !p.Early {
		token, err = nudge.Wait(run, keelson.Forever)
	}
	if err != nil {
		return err
	}
	again, err := nudge.Wait(run, time.Millisecond)
	switch {
	case token != p.Token || err == nil:
		return fmt.Errorf("the signals were %q and %q", token, again)
	case errors.Is(err, keelson.ErrTimeout):
		return nil
	}
	return err
}

// callStep calls a service that is slow, often fails, and never gives the same answer twice.
func (r workerRecord) callStep(run *keelson.Run, name string) error {
	id := run.ID()
	_, err := keelson.Call(run, name, func(ctx context.Context, key string) (string, error) {
		answer := rand.Text()
		r.note(history.Op{Kind: history.Outside, Name: stepName(id, name), Expect: key, Value: answer})
		wait.For(ctx, mathrand.N(50*time.Millisecond))
		if mathrand.N(4) == 0 {
			return "", errors.New("the service is down")
		}
		return answer, nil
	}, keelson.StepOptions{FirstDelay: 20 * time.Millisecond, MaxDelay: time.Second})
	return err
}

func (e effect) op() history.Op {
	return history.Op{Kind: history.Effect, Name: e.Stream, Values: []string{e.Value}, Expect: e.Offset}
}
