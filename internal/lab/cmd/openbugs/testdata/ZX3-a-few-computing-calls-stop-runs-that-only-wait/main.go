// A worker with one processor has some long calls that compute. 300 other runs only sleep for 3 s. The client is another process.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
)

var heavy, light = keelson.NewWorkflow[int, int]("heavy"), keelson.NewWorkflow[int, int]("light")

func work() {
	w := keelson.NewWorker(client)
	heavy.Handle(w, func(r *keelson.Run, _ int) (int, error) {
		return 0, r.Call("compute", func(ctx context.Context, _ string) error {
			fmt.Println("begun", r.ID())
			for ctx.Err() == nil {
				if control {
					time.Sleep(time.Second)
				}
			}
			return ctx.Err()
		}, keelson.StepOptions{Timeout: time.Hour})
	})
	light.Handle(w, func(r *keelson.Run, _ int) (int, error) { return 0, keelson.Sleep(r, "nap", 3*time.Second) })
	w.Run(ctx)
}

func main() {
	if os.Args[1] == "work" {
		work()
	}
	for i := range must(strconv.Atoi(os.Args[1])) {
		must(heavy.Start(ctx, client, fmt.Sprint("h", i), 0))
	}
	time.Sleep(10 * time.Second)
	began := time.Now()
	soon, cancel := context.WithTimeout(ctx, 45*time.Second)
	defer cancel()
	var all sync.WaitGroup
	var ended atomic.Int64
	for i := range 300 {
		all.Go(func() {
			if _, err := light.Execute(soon, client, fmt.Sprint("l", i), 0); err == nil {
				ended.Add(1)
			}
		})
	}
	all.Wait()
	fmt.Println(ended.Load(), time.Since(began).Round(time.Second))
}
