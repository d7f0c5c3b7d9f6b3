//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/verify/record"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	job   = keelson.NewWorkflow[string, string]("job")
	chime = keelson.NewWorkflow[string, string](record.Chime)
	nudge = keelson.NewSignal[string]("nudge")
)

func (s *script) textAt(client *keelson.Client, key string) string {
	return need(texts.Lookup(s.soon(), client, key)).Value
}

// failedWrites has transactions whose functions drop an error, and go on to write.
func failedWrites(s *script) {
	client := s.connect()
	s.must(texts.Put(s.soon(), client, "{r}/taken", "no number"))
	for what, fail := range map[string]func(*keelson.Tx) error{
		"a create of a key that is there": func(tx *keelson.Tx) error { return texts.CreateTx(tx, "{r}/taken", "x") },
		"a swap from another value":       func(tx *keelson.Tx) error { return errorOf(texts.SwapValueTx(tx, "{r}/taken", "other", "x")) },
		"a read that does not decode":     func(tx *keelson.Tx) error { return errorOf(bait.GetTx(tx, "{r}/taken")) },
		"an add to a text":                func(tx *keelson.Tx) error { return errorOf(bait.AddTx(tx, "{r}/taken", 1)) },
		"an append at another end":        func(tx *keelson.Tx) error { return errorOf(lines.AppendAtTx(tx, "{r}", 7, "x")) },
		"a put that is too large": func(tx *keelson.Tx) error {
			return texts.PutTx(tx, "{r}/inner", strings.Repeat("x", api.MaxValueBytes+1))
		},
		"a put on another route":   func(tx *keelson.Tx) error { return texts.PutTx(tx, "{other}", "x") },
		"a put through the client": func(*keelson.Tx) error { return texts.Put(s.soon(), client, "{r}/inner", "x") },
		"a put through the client on another goroutine": func(tx *keelson.Tx) error {
			done := make(chan error)
			go func() { done <- texts.Put(tx.Context(), client, "{r}/inner", "x") }()
			return <-done
		},
	} {
		err := client.Transact(s.soon(), func(tx *keelson.Tx) error {
			_, _, _ = texts.PutTx(tx, "{r}/before", "x"), fail(tx), texts.PutTx(tx, "{r}/after", "x")
			return nil
		})
		s.find("whether a transaction fails after "+what, err != nil && !errors.Is(err, keelson.ErrOutcomeUnknown), true)
		for _, key := range []string{"{r}/before", "{r}/inner", "{r}/after", "{other}"} {
			s.find(key+" after "+what, s.textAt(client, key), "")
		}
	}
}

// roundTrip stores a value as a key, a record, a job and a run's input and result. It must come back equal, unless it may be refused.
func roundTrip[T any](s *script, client *keelson.Client, mayBeRefused bool, values ...T) {
	for _, value := range values {
		name := fmt.Sprint("v", s.Uint64())
		keys, streams, queue, echo := keelson.NewKeys[T](""), keelson.NewStreams[T](""), keelson.NewQueue[T](name), keelson.NewWorkflow[T, T](name)
		judge := func(as string, stored error, read func() (T, error)) {
			found := "refused"
			if stored == nil {
				back, err := read()
				if found = fmt.Sprintf("%#v, %v", back, err); err == nil && reflect.DeepEqual(back, value) {
					found = "kept"
				}
			}
			s.find(fmt.Sprintf("%#v as %s", value, as), found, []any{"kept", "refused"}[:1+oneIf(mayBeRefused)]...)
		}
		judge("a key", keys.Put(s.soon(), client, name, value), func() (T, error) { return keys.Get(s.soon(), client, name) })
		judge("a record", errorOf(streams.Append(s.soon(), client, name, []T{value})), func() (none T, _ error) {
			for r, err := range streams.Read(s.soon(), client, name) {
				return r.Value, err
			}
			return none, keelson.ErrNotFound
		})
		judge("a job", errorOf(queue.Push(s.soon(), client, value)), func() (T, error) {
			popped, err := queue.Pop(s.soon(), client)
			return popped.Payload, err
		})
		judge("an input and a result", errorOf(echo.Start(s.soon(), client, name, value)), func() (T, error) {
			defer s.work(client, func(w *keelson.Worker) {
				echo.Handle(w, func(run *keelson.Run, input T) (T, error) {
					return keelson.Call(run, "echo", func(context.Context, string) (T, error) { return input, nil })
				})
			})()
			return echo.Await(s.soon(), client, name)
		})
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func values(s *script) {
	type plain struct {
		Text   string
		Number uint64
		Map    map[int][]byte
		Time   time.Time
		Big    *big.Int
	}
	type hidden struct{ secret int }
	client := s.connect()
	roundTrip(s, client, false, "", "123", "null", `"quoted"`, `{"a":1}`, " padded ", "größe\x00\u2028<&>😀")
	roundTrip(s, client, false, []byte{0, 0xff, '"'}, []byte(`"x"`))
	roundTrip[int64](s, client, false, math.MaxInt64, math.MinInt64, 0)
	roundTrip(s, client, false, 0.1, math.MaxFloat64, math.SmallestNonzeroFloat64)
	roundTrip(s, client, false, plain{"é", math.MaxUint64, map[int][]byte{-1: {0xff}}, time.Unix(1, 1).UTC(), new(big.Int).Lsh(big.NewInt(1), 100)})
	roundTrip(s, client, true, math.Inf(1))
	roundTrip(s, client, true, "\xff", "\xffKeelson")
	roundTrip(s, client, true, plain{Text: "\xff"})
	roundTrip(s, client, true, map[string]int{"\xff": 1, "\xfe": 2})
	roundTrip(s, client, true, hidden{1})
}

// turns pushes jobs at random, and pops them while all nodes are killed once.
func turns(s *script) {
	const jobs = 120
	client, queue := s.connect(), keelson.NewQueue[keelson.PushOptions]("turns")
	left := map[uint8]map[string]int{0: {}, 1: {}, 200: {}}
	for range jobs {
		options := keelson.PushOptions{Priority: []uint8{0, 1, 200}[s.IntN(3)], FairnessKey: []string{"", "a", "b", "b", "b", "c"}[s.IntN(6)]}
		need(queue.Push(s.soon(), client, options, options))
		left[options.Priority][options.FairnessKey]++
	}
	served := map[uint8]map[string]int{0: {}, 1: {}, 200: {}}
	for i := range jobs {
		if i == jobs/2 {
			s.killAll()
		}
		popped := need(queue.Pop(s.soon(), client, keelson.PopOptions{Lease: time.Hour})).Payload
		var passedOver []string
		for priority, keys := range left {
			for key, count := range keys {
				if count > 0 && (priority > popped.Priority || priority == popped.Priority && served[priority][key] < served[priority][popped.FairnessKey]) {
					passedOver = append(passedOver, fmt.Sprint(priority, "/", key))
				}
			}
		}
		s.find(fmt.Sprintf("who is passed over for %d/%s", popped.Priority, popped.FairnessKey), passedOver, "[]")
		left[popped.Priority][popped.FairnessKey]--
		served[popped.Priority][popped.FairnessKey]++
	}
}

// hungCode has the first attempts of a call and a commit take no notice of their time-outs. They return while the run still lives.
func hungCode(s *script) {
	client, wake, returned := s.connect(), make(chan struct{}), make(chan struct{}, 2)
	attempt := func(count *atomic.Int32) string {
		if count.Add(1) > 1 {
			return "in time"
		}
		select {
		case <-wake:
		case <-s.ctx.Done():
		}
		returned <- struct{}{}
		return "late"
	}
	var calls, commits atomic.Int32
	s.work(client, func(w *keelson.Worker) {
		job.Handle(w, func(run *keelson.Run, _ string) (string, error) {
			options := keelson.StepOptions{Timeout: 300 * time.Millisecond}
			called, err := keelson.Call(run, "call", func(context.Context, string) (string, error) { return attempt(&calls), nil }, options)
			if err != nil {
				return "", err
			} else if err := run.Commit("commit", func(tx *keelson.Tx) error { return texts.PutTx(tx, "committed", attempt(&commits)) }, options); err != nil {
				return "", err
			}
			return called, errorOf(nudge.Wait(run, time.Hour))
		})
	})
	need(job.Start(s.soon(), client, "hung", ""))
	s.eventually("the run has gone on", func() bool { return s.textAt(client, "committed") != "" })
	close(wake)
	<-returned
	<-returned
	need(nudge.Send(s.soon(), client, "hung", ""))
	s.find("the call's result", need(job.Await(s.soon(), client, "hung")), "in time")
	s.find("the commit's write", s.textAt(client, "committed"), "in time")
}

// crashingRun plays the service manager for a worker of the load.
func crashingRun(s *script) {
	client, self := s.connect(), need(os.Executable())
	need(keelson.NewWorkflow[string, string](record.Killer).Start(s.soon(), client, record.Killer, ""))
	deaths := 0
	stop := s.meanwhile(func(ctx context.Context) {
		for ctx.Err() == nil {
			worker := exec.CommandContext(ctx, self, "worker", s.Dir, api.DefaultNamespace, "0")
			if worker.Env = append(os.Environ(), s.Env()...); worker.Run() != nil && worker.ProcessState.Exited() {
				deaths++
			}
		}
	})
	var run keelson.RunInfo
	s.eventually("the run is paused", func() bool {
		run = need(client.DescribeRun(s.soon(), record.Killer))
		return run.Status == keelson.RunPaused
	})
	s.find("another run", codeOf(errorOf(chime.Execute(s.soon(), client, "bystander", ""))), "ok")
	stop()
	s.find("the deaths", deaths, 4, 5)
	s.find("whether the reason is a crash", errors.Is(run.Err, keelson.ErrCrashed), true)
}

// changedCode replays a real history with the code that made it, and with other code.
func changedCode(s *script) {
	code := func(steps string) func(*keelson.Worker) {
		return func(w *keelson.Worker) {
			job.Handle(w, func(run *keelson.Run, _ string) (_ string, err error) {
				for step := range strings.FieldsSeq(steps) {
					switch kind, name, _ := strings.Cut(step, ":"); kind {
					case "call":
						err = errors.Join(err, run.Call(name, func(context.Context, string) error { return nil }))
					case "commit":
						err = errors.Join(err, run.Commit(name, func(tx *keelson.Tx) error { return texts.PutTx(tx, name, "") }))
					default:
						err = errors.Join(err, keelson.Sleep(run, name, time.Millisecond))
					}
				}
				return "", err
			})
		}
	}
	const original = "commit:a sleep:b call:c"
	client := s.connect()
	s.work(client, code(original))
	need(job.Execute(s.soon(), client, "saved", ""))
	history := need(client.RunHistory(s.soon(), "saved"))
	for _, steps := range []string{original, "commit:a sleep:b", "commit:a call:c", original + " call:d", "commit:a call:c sleep:b", "call:a sleep:b call:c", "commit:a sleep:b call:d"} {
		worker := keelson.NewWorker(nil, keelson.WorkerOptions{Logger: quiet})
		code(steps)(worker)
		s.find("whether a replay passes with "+steps, worker.Replay(history) == nil, steps == original)
	}
}

// missedTimes stops all nodes for several of a schedule's times.
func missedTimes(s *script) {
	client := s.connect()
	times := func() (all []time.Time) {
		for run, err := range client.Runs(s.soon()) {
			s.must(err)
			all = append(all, need(time.Parse(time.RFC3339, run.ID[strings.Index(run.ID, "@")+1:])))
		}
		return all
	}
	s.must(chime.Schedule(s.soon(), client, record.Chime, "@every 1s", ""))
	s.eventually("the schedule has started a run", func() bool { return len(times()) > 0 })
	stop(s.nodes...)
	time.Sleep(6 * time.Second)
	s.start(s.nodes...)
	s.must(s.wait())
	served := time.Now()
	s.eventually("the schedule goes on", func() bool { return slices.ContainsFunc(times(), served.Before) })
	all := slices.SortedFunc(slices.Values(times()), time.Time.Compare)
	s.find("the runs for the times before, in and after the outage", len(all), int(all[len(all)-1].Sub(all[0])/time.Second)+1)
}
