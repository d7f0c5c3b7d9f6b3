package main

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"keelson.dev/keelson"
)

// A closedTally has no place for fields that it does not know, and an openTally has.
type (
	closedTally struct {
		N     int `json:"n"`
		Inner struct {
			A int `json:"a"`
		} `json:"inner"`
	}
	openTally struct {
		N     int `json:"n"`
		Inner struct {
			A    int          `json:"a"`
			Rest keelson.Rest `json:",embed"`
		} `json:"inner"`
		Rest keelson.Rest `json:",embed"`
	}
)

// useTally does the ops "bump" and "tally".
func useTally(ctx context.Context, c *keelson.Client, r request) error {
	if r.Rest {
		return useTallyOf(ctx, c, r, func(t *openTally) int { t.Inner.A++; t.N++; return t.N })
	}
	return useTallyOf(ctx, c, r, func(t *closedTally) int { t.Inner.A++; t.N++; return t.N })
}

func useTallyOf[T any](ctx context.Context, c *keelson.Client, r request, bump func(*T) (n int)) error {
	keys, flow := keelson.NewKeys[T]("").Dropping(r.Values...), keelson.NewWorkflow[T, string]("tally")
	switch {
	case r.Op == "tally":
		engine := keelson.NewWorker(c, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		flow.Handle(engine, func(run *keelson.Run, tally T) (string, error) {
			if bump(&tally) == 1 {
				return "", flow.ContinueAsNew(tally)
			}
			_, err := nudge.Wait(run, time.Hour)
			return "done", err
		}, keelson.HandleOptions{Version: uint32(r.Edition), Dropping: r.Values})
		return engine.Run(ctx)
	case r.IfVersion != nil:
		tally, err := keys.Get(ctx, c, r.Key)
		if bump(&tally); err == nil {
			_, err = keys.Swap(ctx, c, r.Key, *r.IfVersion, tally)
		}
		return err
	}
	return c.Transact(ctx, func(tx *keelson.Tx) error {
		tally, err := keys.GetTx(tx, r.Key)
		bump(&tally)
		return cmp.Or(err, keys.PutTx(tx, r.Key, tally))
	})
}
