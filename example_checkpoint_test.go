package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keelson.dev/keelson"
)

// A job fails in the middle, and its next attempt goes on from the last page that was saved.
func ExampleClient_Checkpoint() {
	jammed := false
	recognize := func(_ context.Context, page int64) (string, error) {
		if page == 2 && !jammed {
			jammed = true
			return "", errors.New("the scanner is jammed")
		}
		return fmt.Sprint("page ", page), nil
	}
	scanned, texts := keelson.NewCounters("scanned/"), keelson.NewStreams[string]("text/")
	scan := keelson.NewWorkflow[int64, struct{}]("scan")
	var client *keelson.Client
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		scan.Handle(w, func(run *keelson.Run, pages int64) (struct{}, error) {
			doc := run.ID()
			if !strings.Contains(doc, "{") { // A scheduled run's id has its route in braces already, as a fork's does.
				doc = "{" + doc + "}"
			}
			err := run.Call("scan", func(ctx context.Context, _ string) error {
				var done int64
				err := client.Checkpoint(ctx, func(tx *keelson.Tx) (err error) {
					done, err = scanned.GetTx(tx, doc)
					return err
				})
				if err != nil && !errors.Is(err, keelson.ErrNotFound) {
					return err
				}
				for page := done; page < pages; page++ {
					text, err := recognize(ctx, page)
					if err != nil {
						return err
					}
					if err := client.Checkpoint(ctx, func(tx *keelson.Tx) error {
						_, err := texts.AppendTx(tx, doc, text)
						return errors.Join(err, scanned.PutTx(tx, doc, page+1))
					}); err != nil {
						return err
					}
				}
				return nil
			}, keelson.StepOptions{Cancelable: true})
			return struct{}{}, err
		})
	})
	defer stop()

	if _, err := scan.Execute(ctx, client, "{contracts}/7", 4); err != nil {
		panic(err)
	}
	for record, err := range texts.Read(ctx, client, "{contracts}/7") {
		fmt.Println(record.Value, err)
	}
	// Output:
	// page 0 <nil>
	// page 1 <nil>
	// page 2 <nil>
	// page 3 <nil>
}
