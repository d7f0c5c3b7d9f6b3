package main

import (
	"errors"
	"slices"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestOneCarrierWinsFourLoseAndNothingIsADeadLetter(t *testing.T) {
	env, ctx := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true}), t.Context()
	tender.Handle(env.Worker, offer)
	carriers := []string{"Ajax", "Bolt", "Crest", "Dray", "Eddy"}
	for range 2 { // Each carrier asks again after the end, and is told the same.
		answers, err := hold(ctx, env.Client, "t", carriers...)
		winner, ended := tender.Await(ctx, env.Client, "t")
		if err := errors.Join(err, ended); err != nil || !slices.Contains(carriers, winner) {
			t.Fatalf("the winner is %q: %v", winner, err)
		}
		for i, carrier := range carriers {
			answer, awarded := "lost", uint64(0)
			if carrier == winner {
				answer, awarded = "won 20 pallets", 1
			}
			if end, err := loads.End(ctx, env.Client, carrier); answers[i] != answer || end != awarded || err != nil {
				t.Errorf("%s has won, and %s was told %q and has %d loads: %v", winner, carrier, answers[i], end, err)
			}
		}
	}
	if letters, err := keelson.Undelivered.Describe(ctx, env.Client); letters.Dead != 0 || err != nil {
		t.Errorf("there are %d dead letters: %v", letters.Dead, err)
	}
	if _, err := tender.Execute(ctx, env.Client, "unwanted", "gravel"); !errors.Is(err, keelson.ErrTimeout) {
		t.Errorf("a tender that nobody accepts ended with %v", err)
	}
}
