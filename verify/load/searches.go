package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	sleeper = keelson.NewWorkflow[string, string](record.Sleeper)
	statue  = keelson.NewWorkflow[string, string](record.Statue)
	poke    = keelson.NewSignal[string](record.Poke)
	retag   = keelson.NewUpdate[string, string]("retag")
	plinths = keelson.NewQueue[string]("plinths")
	sides   = []string{record.Chosen, record.Chosen, "spared"}
)

// farewell is the poke that ends a sleeper, which has then read all earlier ones.
const farewell = "farewell"

func sleepUntilSentOff(run *keelson.Run, _ string) (_ string, err error) {
	for i, last := 0, ""; err == nil && last != farewell; i++ {
		err = keelson.Select(run, record.Poke,
			poke.Case(func(text string) error { last = text; return nil }),
			retag.Case(func(request keelson.Request[string, string]) error {
				return run.Commit(fmt.Sprint("retag", i), func(tx *keelson.Tx) error {
					_, err := numbers.AddTx(tx, run.ID()+"-retags", 1) // which takes the step to another route
					return errors.Join(err, tx.Tag("side", request.Input), request.AnswerTx(tx, ""))
				})
			}))
	}
	return "", err
}

// insist repeats a request until it succeeds, or has failed once more after the faults. It records one operation.
func (l *Load) insist(a *actor, op record.Op, send func(context.Context, *record.Op) error) bool {
	return l.log.Expect("a request that is repeated succeeds in the end", func() (err error) {
		a.try(op, time.Hour, func(ctx context.Context, op *record.Op) error {
			for ; ; time.Sleep(20 * time.Millisecond) {
				patience, last := a.patience(), l.writers.ctx.Err() != nil
				if last {
					patience = auditPatience
				}
				ctx, cancel := context.WithTimeout(ctx, patience)
				err = send(ctx, op)
				if cancel(); err == nil || last {
					return err
				}
			}
		})
		return err
	})
}

// treatABatch starts some sleepers, and searches and treats those of one side while some change sides.
func (l *Load) treatABatch(a *actor) {
	batch := "batch-" + a.unique()
	filter := keelson.RunFilter{Tags: keelson.Tags{"batch": batch, "side": record.Chosen}}
	var movers sync.WaitGroup
	for i := range 10 {
		if op := a.enlist(batch, i); op.Outcome == record.OK && a.IntN(3) == 0 {
			delay, patience, side := a.upTo(time.Second), a.patience(), a.pick(sides[1:])
			movers.Go(func() {
				time.Sleep(delay)
				a.try(record.Op{Kind: record.Retag, Name: op.Name, Key: batch, Value: side}, patience, func(ctx context.Context, op *record.Op) error {
					_, err := retag.Ask(ctx, a.sdk, op.Name, op.Value)
					return err
				})
			})
		}
	}
	a.search(batch, filter)
	options, stops := keelson.BulkOptions{Rate: []int{0, 10, 30}[a.IntN(3)]}, a.IntN(3) == 0
	l.insist(a, record.Op{Kind: record.Bulk, Key: batch, Value: a.pick([]string{"cancel", record.Poke, record.Poke})}, func(ctx context.Context, op *record.Op) (err error) {
		if op.Value == record.Poke {
			_, err = poke.SendToRuns(ctx, a.sdk, batch, filter, batch, options)
		} else {
			_, err = a.sdk.CancelRuns(ctx, batch, filter, options)
		}
		return err
	})
	a.enlist(batch, 10)
	time.Sleep(a.upTo(300 * time.Millisecond))
	l.insist(a, record.Op{Kind: record.Ending, Key: batch}, func(ctx context.Context, op *record.Op) error {
		end := a.sdk.AwaitBulk
		if stops {
			end = a.sdk.StopBulk
		}
		info, err := end(ctx, batch)
		op.Result, op.Number = string(info.Status), int64(info.Treated)
		return err
	})
	movers.Wait()
	a.search(batch, filter)
	time.Sleep(a.upTo(time.Second)) // in which an action that was stopped would go on
	l.insist(a, record.Op{Kind: record.Chore, Name: farewell}, func(ctx context.Context, _ *record.Op) error {
		_, err := poke.SendToRuns(ctx, a.sdk, batch+farewell, keelson.RunFilter{IDPrefix: batch}, farewell)
		return err
	})
	a.search(batch, filter)
}

func (a *actor) enlist(batch string, i int) record.Op {
	return a.try(record.Op{Kind: record.Enlist, Name: fmt.Sprint(batch, "-", i), Key: batch, Value: a.pick(sides)}, a.patience(), func(ctx context.Context, op *record.Op) error {
		_, err := sleeper.Start(ctx, a.sdk, op.Name, "", keelson.StartOptions{Tags: keelson.Tags{"batch": batch, "side": op.Value}})
		return err
	})
}

// search lists and counts, at times by another filter that means the same.
func (a *actor) search(batch string, filter keelson.RunFilter) {
	if a.IntN(3) == 0 {
		filter = keelson.RunFilter{IDPrefix: batch, Workflow: record.Sleeper, Tags: keelson.Tags{"side": record.Chosen}}
	}
	a.try(record.Op{Kind: record.Search, Key: batch}, a.patience(), func(ctx context.Context, op *record.Op) error {
		for run, err := range a.sdk.Runs(ctx, filter) {
			if err != nil {
				return err
			}
			op.Items = append(op.Items, record.Item{Name: run.ID})
		}
		return nil
	})
	a.try(record.Op{Kind: record.Tally, Key: batch}, a.patience(), a.counter(filter))
}

func (a *actor) counter(filter keelson.RunFilter) func(context.Context, *record.Op) error {
	return func(ctx context.Context, op *record.Op) error {
		n, err := a.sdk.CountRuns(ctx, filter)
		op.Number = int64(n)
		return err
	}
}

func (l *Load) startSearches() {
	l.repeat(l.writers, 4, 200*time.Millisecond, l.treatABatch)
	if l.statues = l.log.Expect("the statues are put up", l.putUpStatues); l.statues {
		l.repeat(l.writers, 2, 100*time.Millisecond, takeACensus)
	}
}

var statueTags = keelson.Tags{"made-of": "stone"}

func (l *Load) putUpStatues() error {
	ctx, cancel := context.WithTimeout(context.Background(), auditPatience)
	defer cancel()
	var masons errgroup.Group
	for i := range record.Statues {
		masons.Go(func() error {
			_, err := statue.Start(ctx, l.auditor.sdk, fmt.Sprint(record.Statue, i), "", keelson.StartOptions{Tags: statueTags})
			if err == nil {
				_, err = plinths.Push(ctx, l.auditor.sdk, "", keelson.PushOptions{Route: fmt.Sprint(i), Delay: time.Duration(i%2) * 24 * time.Hour})
			}
			return err
		})
	}
	return masons.Wait()
}

func takeACensus(a *actor) {
	ways := map[string]func(context.Context, *record.Op) error{
		"tag":      a.counter(keelson.RunFilter{Tags: statueTags}),
		"prefix":   a.counter(keelson.RunFilter{IDPrefix: record.Statue}),
		"workflow": a.counter(keelson.RunFilter{Workflow: record.Statue, Unfinished: true}),
		"overview": a.countStatues,
		"queue": func(ctx context.Context, op *record.Op) error {
			info, err := plinths.Describe(ctx, a.sdk)
			op.Number = int64(info.Ready + info.Waiting)
			return err
		},
	}
	way := a.pick([]string{"tag", "prefix", "workflow", "overview", "overview", "queue"})
	a.try(record.Op{Kind: record.Census, Name: way}, a.patience(), ways[way])
}

func (a *actor) countStatues(ctx context.Context, op *record.Op) error {
	r, err := a.web.call(ctx, op, "Workflows/Count", object{})
	for _, entry := range r.Workflows {
		if entry.Workflow != record.Statue {
			continue
		}
		if op.Number = int64(entry.Ready + entry.Running + entry.Waiting + entry.Paused); entry.Overcounted {
			op.Result = record.Overcounted
		}
	}
	return err
}

func (l *Load) countsAreInexact(context.Context) error {
	if op := l.auditor.try(record.Op{Kind: record.Census, Name: "overview"}, readPatience, l.auditor.countStatues); op.Outcome != record.OK || op.Result != "" {
		return fmt.Errorf("%v is %s", &op, op.Result)
	}
	return nil
}

// sendOffSleepers ends the statues, and the sleepers whose start came late.
func (l *Load) sendOffSleepers(ctx context.Context) (err error) {
	for _, workflow := range []string{record.Sleeper, record.Statue} {
		filter := keelson.RunFilter{Workflow: workflow}
		if workflow == record.Sleeper {
			filter.IDPrefix = "batch-" // a contest must end its own
		}
		_, failed := poke.SendToRuns(ctx, l.auditor.sdk, workflow, filter, farewell)
		err = errors.Join(err, failed)
	}
	return err
}
