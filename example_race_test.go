package keelson_test

import (
	"context"
	"fmt"

	"keelson.dev/keelson"
)

// Two services are asked for a price, and the call to the slower one is canceled.
func ExampleRace() {
	askRoad := func(ctx context.Context, _ string) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	askRail := func(context.Context, string) (int, error) { return 700, nil }
	quickest := keelson.NewWorkflow[string, int]("quickest")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		quickest.Handle(w, func(run *keelson.Run, _ string) (int, error) {
			var prices [2]int
			winner, err := keelson.Race(run, "quotes",
				func(run *keelson.Run) (err error) { prices[0], err = keelson.Call(run, "road", askRoad); return err },
				func(run *keelson.Run) (err error) { prices[1], err = keelson.Call(run, "rail", askRail); return err })
			if err != nil {
				return 0, err
			}
			return prices[winner], nil
		})
	})
	defer stop()

	fmt.Println(quickest.Execute(ctx, client, "trip-1", "Leeds"))
	// Output: 700 <nil>
}
