package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	desk     = keelson.NewWorkflow[string, string](record.Desk)
	contest  = keelson.NewWorkflow[string, string](record.Contest)
	question = keelson.NewUpdate[string, string]("question")
	memo     = keelson.NewSignal[string]("memo")
	served   = names(record.Served, 4)
)

const selectsPerGeneration = 3

// visitADesk sends a run about as many updates and signals as it will take, some at once and some twice, and may stop it meanwhile.
func (l *Load) visitADesk(a *actor) {
	start := a.do(record.Op{Kind: record.Start, Name: a.pick(served) + a.unique(), Key: record.Desk})
	if start.Outcome != record.OK {
		return
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	for range 4 + a.IntN(5) {
		op := record.Op{Kind: record.Memo, Name: start.Name, Value: a.unique()}
		if time.Sleep(a.upTo([]time.Duration{0, 0, 20 * time.Millisecond, 2 * record.DeskPatience}[a.IntN(4)])); a.IntN(3) == 0 {
			a.try(op, a.patience(), func(ctx context.Context, op *record.Op) error {
				accepted, err := memo.Send(ctx, a.sdk, op.Name, op.Value)
				op.Number = oneIf(accepted)
				return err
			})
			continue
		}
		op.Kind, op.Value = record.Ask, op.Value+a.pick([]string{"", "", "", "rejected", record.Failing, record.Ignored})
		l.questions.add(op)
		for range 1 + a.IntN(2) {
			patience := a.patience()
			callers.Go(func() { a.try(op, patience, a.ask) })
		}
	}
	if a.IntN(2) == 0 {
		time.Sleep(a.upTo(30 * time.Millisecond))
		a.control(start.Name, a.pick([]string{"cancel", "terminate"}))
	}
}

// ask records a rejection like an answer.
func (a *actor) ask(ctx context.Context, op *record.Op) (err error) {
	op.Result, err = question.Ask(ctx, a.sdk, op.Name, op.Value, keelson.UpdateOptions{ID: op.Value})
	if rejection, ok := errors.AsType[*keelson.Failure](err); ok {
		op.Result, err = rejection.Message, nil
	}
	return err
}

// repeatUpdates asks each once more, after its run has ended. The check judges the errors.
func (l *Load) repeatUpdates() error {
	var callers errgroup.Group
	callers.SetLimit(32)
	for _, op := range l.questions.all() {
		callers.Go(func() error {
			l.auditor.try(op, readPatience, l.auditor.ask)
			return nil
		})
	}
	return callers.Wait()
}

// desk continues as new once, with a mark as its input.
func (w worker) desk(run *keelson.Run, marks string) (string, error) {
	for i := range selectsPerGeneration {
		round := len(marks)*selectsPerGeneration + i
		chose := func(what string) { w.chose(run, round, what) }
		if err := keelson.Select(run, "next",
			question.Case(func(request keelson.Request[string, string]) error {
				chose(request.Input)
				return answerAQuestion(run, round, request)
			}),
			memo.Case(func(text string) error {
				chose(text)
				return serve(run, round, text, func(*keelson.Tx, string) error { return nil })
			}),
			keelson.After(record.DeskPatience, func() error { chose(""); return nil }),
		); err != nil {
			return "", err
		}
	}
	if marks == "" {
		return "", desk.ContinueAsNew("'")
	}
	return "", nil
}

func (w worker) chose(run *keelson.Run, round int, what string) {
	w.log.Note(record.Op{Kind: record.Chose, Client: w.name, Name: run.ID(), Number: int64(round), Value: what})
}

var errCannotServe = keelson.NewError("cannot_serve", "the step fails, as it was told to")

func answerAQuestion(run *keelson.Run, round int, request keelson.Request[string, string]) error {
	if strings.HasSuffix(request.Input, record.Ignored) {
		return nil
	}
	err := serve(run, round, request.Input, func(tx *keelson.Tx, line string) error {
		if strings.HasSuffix(request.Input, "rejected") {
			return request.RejectTx(tx, errors.New(line))
		} else if err := request.AnswerTx(tx, line); err != nil || !strings.HasSuffix(request.Input, record.Failing) {
			return err
		}
		return keelson.Permanent(errCannotServe)
	})
	if errors.Is(err, errCannotServe) {
		return run.Commit(fmt.Sprint(record.Sorry, round), func(tx *keelson.Tx) error { return request.AnswerTx(tx, record.Sorry) })
	}
	return err
}

// serve appends a line that differs in each execution. For one desk in four, the stream is on its own route.
func serve(run *keelson.Run, round int, text string, also func(tx *keelson.Tx, line string) error) error {
	return run.Commit(fmt.Sprint("serve", round), func(tx *keelson.Tx) error {
		line := text + ":" + rand.Text()[:8]
		if _, err := streams.AppendTx(tx, served[int(crc32.ChecksumIEEE([]byte(run.ID())))%len(served)], line); err != nil {
			return err
		}
		return also(tx, line)
	})
}

func holdAContest(a *actor) {
	a.do(record.Op{Kind: record.Start, Name: "contest-" + a.unique(), Key: record.Contest})
}

// contest has two branches that are level, and a third that waits for a child which only a cancel ends.
func (w worker) contest(run *keelson.Run, _ string) (string, error) {
	counter := run.ID() + "-bits"
	add := func(run *keelson.Run, bits int64) (int64, error) {
		return keelson.Commit(run, fmt.Sprint("add", bits), func(tx *keelson.Tx) (int64, error) {
			sum, err := numbers.LookupTx(tx, counter)
			if err != nil {
				return 0, err
			}
			return sum.Value + bits, numbers.PutTx(tx, counter, sum.Value+bits)
		})
	}
	branch := func(i int) func(*keelson.Run) error {
		return func(run *keelson.Run) error {
			if _, err := add(run, 1<<i); err != nil {
				return err
			}
			run.Compensate(func(run *keelson.Run) error { _, err := add(run, -1<<i); return err })
			if i < 2 {
				return keelson.Sleep(run, "dash", time.Millisecond)
			}
			started, err := sleeper.StartChild(run, record.Child, run.ID()+record.Bound, "")
			if err == nil {
				_, err = started.Wait(run)
			}
			return err
		}
	}
	winner, err := keelson.Race(run, "race", branch(0), branch(1), branch(2))
	if err != nil {
		return "", err
	}
	w.chose(run, 0, fmt.Sprint(1<<winner))
	_, err = add(run, 0)
	return "", err
}
