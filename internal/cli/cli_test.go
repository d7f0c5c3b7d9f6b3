package cli

import (
	"context"
	"errors"
	"net"
	"os"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/worker/workertest"
	"keelson.dev/keelson/internal/node/nodetest"
)

func errorOf[T any](_ T, err error) error { return err }

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"keelson": func() { os.Exit(Main()) }})
}

// The scripts share a cluster. Each has a namespace of its own, with a worker in it.
func TestScripts(t *testing.T) {
	addr := nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs[0]
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { frozen.Close() })
	testscript.Run(t, testscript.Params{
		Dir:  "testdata",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"capture": capture, "crash": crash},
		Setup: func(env *testscript.Env) error {
			namespace := regexp.MustCompile(`\w+$`).FindString(env.WorkDir)
			env.Setenv("KEELSON_ADDR", addr)
			env.Setenv("FROZEN_ADDR", frozen.Addr().String())
			env.Setenv("KEELSON_NAMESPACE", namespace)
			client, err := keelson.Connect(t.Context(), keelson.Options{Addr: addr, Namespace: namespace})
			if err != nil {
				return err
			}
			worker := keelson.NewWorker(client, keelson.WorkerOptions{})
			keelson.NewWorkflow[string, string]("greet").Handle(worker, greet)
			keelson.NewWorkflow[string, string]("panic").Handle(worker, func(_ *keelson.Run, why string) (string, error) { panic(why) })
			keelson.NewWorkflow[int, int]("halve").Handle(worker, halve)
			keelson.NewWorkflow[string, string]("owe").Handle(worker, owe)
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() {
				if err := worker.Run(ctx); err != nil {
					t.Error(err)
				}
			})
			env.Defer(func() { stop(); running.Wait(); client.Close() })
			return nil
		},
	})
}

func greet(run *keelson.Run, name string) (string, error) {
	_, err := keelson.Commit(run, "count", func(tx *keelson.Tx) (bool, error) {
		_, _ = keelson.NewCounters("greeted/").AddTx(tx.Outbox(), name, 1)
		return true, errorOf(keelson.NewCounters("visits/").AddTx(tx, name, 1))
	})
	greeting, waited := keelson.NewSignal[string]("greeting").Wait(run, time.Hour)
	return greeting + ", " + name, errors.Join(err, waited)
}

// owe fails, and then waits in its compensation.
func owe(run *keelson.Run, _ string) (string, error) {
	run.Compensate(func(run *keelson.Run) error { return keelson.Sleep(run, "refund", time.Hour) })
	return "", errors.New("no truck")
}

// halve answers updates until a greeting comes.
func halve(run *keelson.Run, _ int) (_ int, err error) {
	for err == nil {
		err = keelson.Select(run, "next", keelson.NewUpdate[int, int]("half").Case(func(r keelson.Request[int, int]) error {
			if r.Input%2 != 0 {
				return r.Reject(run, errors.New("it is odd"))
			}
			return r.Answer(run, r.Input/2)
		}), keelson.NewSignal[string]("greeting").Case(errors.New))
	}
	return 0, err
}

// capture NAME stdout|stderr PATTERN sets a variable to the pattern's group in the last command's output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[2]).FindStringSubmatch(ts.ReadFile(args[1]))
	if match == nil {
		ts.Fatalf("no %s in %s", args[2], args[1])
	}
	ts.Setenv(args[0], match[1])
}

// crash WORKFLOW RUN has workers die with a run until it is paused.
func crash(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(workertest.Crash(context.Background(), []string{ts.Getenv("KEELSON_ADDR")}, ts.Getenv("KEELSON_NAMESPACE"), args[0], 4, args[1]))
}

func TestEveryVerbHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if !cmd.HasSubCommands() && (cmd.Example == "" || cmd.Short == "") {
			t.Errorf("%s lacks an example or a summary", cmd.CommandPath())
		}
		for _, verb := range cmd.Commands() {
			visit(verb)
		}
	}
	visit(newRoot())
}
