package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"keelson.dev/keelson"
)

var deposit = keelson.NewUpdate[int64, string]("deposit")

// ask sends text under any name, whatever type the waiting code expects.
func ask(ctx context.Context, c *keelson.Client, r request) (string, error) {
	opts := keelson.UpdateOptions{ID: r.Key, UID: r.UID, Start: r.signalOptions().Start}
	return keelson.NewUpdate[string, string](cmp.Or(r.Name, "deposit")).Ask(ctx, c, r.Run, r.Value, opts)
}

// book adds a deposit to the step's Key, and answers with its Value. It rejects a deposit that would leave the bounds,
// and ignores one if there is no Key.
func book(run *keelson.Run, step request, taken keelson.Request[int64, string]) (string, error) {
	if step.By = taken.Input; step.Key == "" {
		return "ignored", nil
	}
	err := run.Commit("book", func(tx *keelson.Tx) error {
		_, err := add(tx, step)
		return errors.Join(err, taken.AnswerTx(tx, fmt.Sprint(step.Value, taken.Input)))
	})
	if errors.Is(err, keelson.ErrOutOfBounds) {
		return "rejected", taken.Reject(run, declined{step.Value})
	}
	return "booked", err
}

func takeDeposit(run *keelson.Run, step request) (string, error) {
	taken, err := deposit.Wait(run, keelson.Forever)
	if err != nil {
		return "", err
	}
	return book(run, step, taken)
}

// choose selects among a nudge, a deposit, a child for each of the step's Branches, and its Ms.
func choose(run *keelson.Run, step request) (answer string, err error) {
	give := func(text string, err error) error {
		answer = text
		return err
	}
	cases := []keelson.Case{
		nudge.Case(func(payload string) error { return give(payload, nil) }),
		deposit.Case(func(taken keelson.Request[int64, string]) error { return give(book(run, step, taken)) }),
		keelson.After(cmp.Or(step.Ms.duration(), keelson.Forever), func() error { return give("late", nil) }),
	}
	for i, steps := range step.Branches {
		child, _ := script.StartChild(run, "child", step.Run+strconv.Itoa(i), steps)
		cases = append(cases, child.Case(func(out string, err error) error { return give(child.ID()+":"+out+nameOf(err), nil) }))
	}
	err = keelson.Select(run, step.Name, cases...)
	return answer, err
}
