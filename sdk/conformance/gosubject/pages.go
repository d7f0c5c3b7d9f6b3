package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"keelson.dev/keelson"
)

// pages is a call that writes Count pages to the stream Key+"/out", each in a checkpoint, and goes on where Key+"/done" says.
// Each attempt first writes a mark, and the first Fails of them then fail. The next stops before the page Target, deaf to
// its context, until there is a file with the name Value. With Deaf it takes a refusal for a success.
func (w *worker) pages(ctx context.Context, key string, step request) (string, error) {
	w.mu.Lock()
	w.attempts[key]++
	attempt := w.attempts[key]
	w.mu.Unlock()
	token, err := keelson.AttemptToken(ctx)
	if err != nil {
		return "", err
	}
	w.pass("token", token)
	var done int64
	err = w.client.Checkpoint(ctx, func(tx *keelson.Tx) (err error) {
		if done, err = numbers.GetTx(tx, step.Key+"/done"); err == nil || errors.Is(err, keelson.ErrNotFound) {
			_, err = streams.AppendTx(tx, step.Key+"/out", "begin")
		}
		return err
	})
	if err == nil && attempt <= step.Fails {
		err = errBoom
	}
	if err != nil {
		return "", err
	}
	for page := done; page < int64(step.Count); page++ {
		w.pass(fmt.Sprint("page ", page), "")
		for attempt == step.Fails+1 && step.Value != "" && page == int64(step.Target) && !exists(step.Value) {
			time.Sleep(20 * time.Millisecond)
		}
		// Only the attempt's condition is to stop it.
		err := w.client.Checkpoint(context.WithoutCancel(ctx), func(tx *keelson.Tx) error {
			_, err := streams.AppendTx(tx, step.Key+"/out", fmt.Sprint(page))
			return errors.Join(err, numbers.PutTx(tx, step.Key+"/done", page+1))
		})
		if errors.Is(err, keelson.ErrLeaseLost) {
			if w.pass("fenced", ""); step.Deaf {
				return "late", nil
			}
		}
		if err != nil {
			return "", err
		}
	}
	return "ok", nil
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}
