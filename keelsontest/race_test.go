package keelsontest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

var raceNotes = keelson.NewKeys[string]("race-notes/")

func noteDown(run *keelson.Run, what string) error {
	return run.Commit("note", func(tx *keelson.Tx) error {
		notes, err := raceNotes.LookupTx(tx, "all")
		return errors.Join(err, raceNotes.PutTx(tx, "all", notes.Value+what+";"))
	})
}

func undoWithNote(run *keelson.Run, what string) {
	run.Compensate(func(run *keelson.Run) error { return noteDown(run, "undo "+what) })
}

func wantNotes(t *testing.T, env *keelsontest.Env, expected string) {
	t.Helper()
	notes, err := raceNotes.Get(t.Context(), env.Client, "all")
	check(t, err)
	want(t, "the notes", notes, expected)
}

func napBranch(name string, hours int) func(*keelson.Run) error {
	return func(run *keelson.Run) error {
		undoWithNote(run, name)
		return errorOf(napFor(run, hours))
	}
}

func TestALoserCompensatesAfterItsChildAndLeavesTheRestOfTheRunAlone(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx := t.Context()
		napper.Handle(env.Worker, func(run *keelson.Run, hours int) (int, error) {
			undoWithNote(run, run.ID())
			run.Compensate(func(run *keelson.Run) error { return keelson.Sleep(run, "slowly", time.Hour) })
			return napFor(run, hours)
		})
		withChild := func(name string, hours int) func(*keelson.Run) error {
			return func(run *keelson.Run) error {
				return errors.Join(errorOf(napper.StartChild(run, "child", name+"'s child", 10)),
					keelson.Parallel(run, "inner", napBranch(name, hours)))
			}
		}
		flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
			elder, _ := napper.StartChild(run, "elder", "elder", 12)
			winner, err := keelson.Race(run, "race", withChild("slow", 8), withChild("quick", 2))
			return fmt.Sprint(winner), errors.Join(err, noteDown(run, "joined"), errorOf(elder.Wait(run)))
		})
		winner, err := flow.Execute(ctx, env.Client, "r", "")
		check(t, err)
		want(t, "the winner", winner, "1")
		wantNotes(t, env, "undo slow's child;undo slow;joined;")
		check(t, errorOf(napper.Await(ctx, env.Client, "quick's child")))

		check(t, env.Client.ForkRun(ctx, "r", "{r}2", 2))
		check(t, errorOf(flow.Await(ctx, env.Client, "{r}2")))
		wantNotes(t, env, "undo slow's child;undo slow;joined;joined;")
	})
}

func TestAWinnersFailureIsCompensatedAlsoByARace(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
			run.Compensate(func(run *keelson.Run) error {
				return errorOf(keelson.Race(run, "again", napBranch("c", 2), func(run *keelson.Run) error {
					undoWithNote(run, "d")
					return errorOf(remark.Wait(run, keelson.Forever))
				}))
			})
			return "", errorOf(keelson.Race(run, "race", napBranch("a", 1), func(run *keelson.Run) error {
				return errorOf(keelson.Race(run, "inner", napBranch("b", 4), napBranch("b", 6)))
			}))
		})
		_, err := flow.Execute(t.Context(), env.Client, "r", "")
		matches(t, err, keelson.ErrTimeout)
		want(t, "a loser's error is passed on", errors.Is(err, keelson.ErrCanceled), false)
		wantNotes(t, env, "undo b;undo b;undo a;undo d;undo c;")
	})
}

func TestALosersCallIsStoppedAndItBeginsNoOther(t *testing.T) {
	t.Parallel()
	env, calling := keelsontest.New(t), make(chan struct{}, 8)
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
		var first, second error
		winner, err := keelson.Race(run, "race", func(run *keelson.Run) error {
			first = run.Call("hang", func(ctx context.Context, _ string) error {
				calling <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			}, keelson.StepOptions{MaxAttempts: 1})
			second = run.Call("more", func(context.Context, string) error {
				t.Error("a loser has begun a call")
				return nil
			})
			return nil
		}, func(run *keelson.Run) error {
			return run.Call("answer", func(context.Context, string) error {
				<-calling
				return nil
			})
		})
		return fmt.Sprint(winner, errors.Is(first, keelson.ErrCanceled), errors.Is(second, keelson.ErrCanceled)), err
	})
	result, err := flow.Execute(t.Context(), env.Client, "r", "")
	check(t, err)
	want(t, "the result", result, "1 true true")
}
