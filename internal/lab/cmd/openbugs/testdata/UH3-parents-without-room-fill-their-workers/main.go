// app PARENTS MAXRUNS: under a concurrency of 1 for each key, each parent has a child that waits for an hour, a branch that has ended, and
// a reminder that reads the time. All reminders come due at once. Runs with keys of their own, which have room and only return, are timed beside them.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelson.dev/keelson"
)

var (
	order = keelson.NewWorkflow[string, string]("order")
	never = keelson.NewSignal[string]("never")
)

func waitForChild(run *keelson.Run) error {
	child, err := order.StartChild(run, "kid", run.ID()+"-kid", "child", keelson.StartOptions{FairnessKey: run.ID()})
	if err == nil {
		_, err = child.Wait(run)
	}
	return err
}

func main() {
	ctx := context.Background()
	parents, maxRuns := must(strconv.Atoi(os.Args[1])), must(strconv.Atoi(os.Args[2]))
	c := must(keelson.Connect(ctx))
	must(0, order.SetLimit(ctx, c, keelson.Limit{EachKey: true, Concurrency: 1}))
	due := time.Now().Add(20 * time.Second)
	reminder := func(run *keelson.Run) error {
		err := keelson.Sleep(run, "nap", time.Until(due))
		if err == nil {
			run.Now()
		}
		return err
	}
	ended := func(run *keelson.Run) error {
		if os.Getenv("CONTROL") != "" {
			return keelson.Sleep(run, "short", time.Hour)
		}
		return keelson.Sleep(run, "short", time.Millisecond)
	}
	w := keelson.NewWorker(c, keelson.WorkerOptions{MaxRuns: maxRuns})
	order.Handle(w, func(run *keelson.Run, role string) (string, error) {
		switch role {
		case "child":
			return never.Wait(run, time.Hour)
		case "parent":
			return "", keelson.Parallel(run, "all", waitForChild, ended, reminder)
		}
		return "", nil
	})
	go w.Run(ctx)
	var starts sync.WaitGroup
	for i := range parents {
		id := fmt.Sprint("parent", i)
		starts.Go(func() { must(order.Start(ctx, c, id, "parent", keelson.StartOptions{FairnessKey: id})) })
	}
	starts.Wait()
	time.Sleep(time.Until(due))
	var mu sync.Mutex
	var took []time.Duration
	for n := range 60 {
		id, began := fmt.Sprint("quick", n), time.Now()
		starts.Go(func() {
			must(order.Execute(ctx, c, id, "quick", keelson.StartOptions{FairnessKey: id}))
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(began).Round(10*time.Millisecond))
		})
		time.Sleep(time.Second)
	}
	starts.Wait()
	log.Println("one run a second took", took)
	fmt.Println(len(slices.DeleteFunc(took, func(d time.Duration) bool { return d < time.Second })))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
