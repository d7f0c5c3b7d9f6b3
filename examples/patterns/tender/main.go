// Tender is the program of docs/guides/select.md. Five carriers accept one tender: one is told that it has won, and four that they have lost.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"keelson.dev/keelson"
)

var (
	tender   = keelson.NewWorkflow[string, string]("tender")
	accept   = keelson.NewUpdate[string, string]("accept")
	withdraw = keelson.NewSignal[string]("withdraw")
	loads    = keelson.NewStreams[string]("loads/")
)

// offer gives a load to the first carrier that accepts it within an hour.
func offer(run *keelson.Run, load string) (winner string, err error) {
	err = keelson.Select(run, "offers",
		accept.Case(func(request keelson.Request[string, string]) error {
			winner = request.Input
			return run.Commit("award", func(tx *keelson.Tx) error {
				if _, err := loads.AppendTx(tx, winner, load); err != nil {
					return err
				}
				return request.AnswerTx(tx, "won "+load)
			})
		}),
		withdraw.Case(func(why string) error { return errors.New("withdrawn: " + why) }),
		keelson.After(time.Hour, func() error { return keelson.ErrTimeout }))
	return winner, err
}

// bid is what a carrier does.
func bid(ctx context.Context, client *keelson.Client, id, carrier string) (string, error) {
	answer, err := accept.Ask(ctx, client, id, carrier, keelson.UpdateOptions{ID: carrier})
	if errors.Is(err, keelson.ErrRunEnded) && errors.Is(err, keelson.ErrNotApplied) {
		return "lost", nil
	}
	return answer, err
}

// hold starts a tender, and has all the carriers bid at once.
func hold(ctx context.Context, client *keelson.Client, id string, carriers ...string) ([]string, error) {
	if _, err := tender.Start(ctx, client, id, "20 pallets"); err != nil {
		return nil, err
	}
	answers, errs := make([]string, len(carriers)), make([]error, len(carriers))
	var bids sync.WaitGroup
	for i, carrier := range carriers {
		bids.Go(func() { answers[i], errs[i] = bid(ctx, client, id, carrier) })
	}
	bids.Wait()
	return answers, errors.Join(errs...)
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(client)
	tender.Handle(worker, offer)
	go func() { log.Fatal(worker.Run(ctx)) }()
	answers, err := hold(ctx, client, "tender-"+rand.Text(), "Ajax", "Bolt", "Crest", "Dray", "Eddy")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%q\n", answers)
}
