// load KIND N SIZE. "jobs" and "runs" make N of SIZE random bytes, and print how many. "limit" sets a concurrency of N and a rate of SIZE.
// "consume" acks jobs, "store" first puts a key for each, and "keyed" acks each under an idempotency key.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
)

func main() {
	ctx := context.Background()
	c, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	total, _ := strconv.Atoi(os.Args[2])
	size, _ := strconv.Atoi(os.Args[3])
	booking, jobs, keys := keelson.NewWorkflow[[]byte, int]("booking"), keelson.NewQueue[[]byte]("jobs"), keelson.NewKeys[int]("done/")
	switch os.Args[1] {
	case "limit", "unlimit":
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if os.Args[1] == "limit" {
			err = jobs.SetLimit(ctx, c, keelson.Limit{Concurrency: total, Rate: float64(size)})
		} else {
			err = jobs.RemoveLimit(ctx, c)
		}
		if err != nil {
			log.Fatal(err)
		}
		return
	case "consume":
		log.Fatal(jobs.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: total}, func(context.Context, keelson.Job[[]byte]) error { return nil }))
	case "slow":
		log.Fatal(jobs.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: total}, func(context.Context, keelson.Job[[]byte]) error {
			time.Sleep(time.Duration(size) * time.Second)
			return nil
		}))
	case "store":
		log.Fatal(jobs.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: total}, func(ctx context.Context, job keelson.Job[[]byte]) error {
			return keys.Put(ctx, c, job.ID, 1)
		}))
	}
	var next, done atomic.Int64
	var all sync.WaitGroup
	for range min(500, 4<<20/(size+1)) {
		all.Go(func() {
			for n := next.Add(1); n <= int64(total); n = next.Add(1) {
				data := make([]byte, size)
				rand.Read(data)
				ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
				var err error
				if os.Args[1] == "runs" {
					_, err = booking.Start(ctx, c, fmt.Sprint("booking-", n), data, keelson.StartOptions{Delay: 24 * time.Hour})
				} else {
					_, err = jobs.Push(ctx, c, data)
				}
				if cancel(); err != nil {
					return
				}
				done.Add(1)
			}
		})
	}
	all.Wait()
	fmt.Println(done.Load())
}
