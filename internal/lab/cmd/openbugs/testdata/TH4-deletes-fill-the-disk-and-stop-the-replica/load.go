// load KIND N SIZE makes N runs, jobs or keys of SIZE random bytes, or fewer if a nearly full disk refuses them. It prints how many.
// "load rm N 0" deletes those keys, and "load consume N 0" acks jobs until it is stopped.
package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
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
	total, _ := strconv.ParseInt(os.Args[2], 10, 64)
	size, _ := strconv.Atoi(os.Args[3])
	booking, jobs, keys := keelson.NewWorkflow[[]byte, int]("booking"), keelson.NewQueue[[]byte]("jobs"), keelson.NewKeys[[]byte]("k/")
	parts, _ := strconv.Atoi(os.Getenv("PARTS")) // A key's name has 64 bytes for each.
	var next, done atomic.Int64
	if os.Args[1] == "consume" {
		log.Fatal(jobs.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: 512}, func(context.Context, keelson.Job[[]byte]) error { return nil }))
	}
	if os.Args[1] == "fail" { // Its handler's service is down, and answers with an error page.
		log.Fatal(jobs.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: 512}, func(context.Context, keelson.Job[[]byte]) error {
			page := make([]byte, size*3/4)
			rand.Read(page)
			return fmt.Errorf("503: %s", base64.StdEncoding.EncodeToString(page))
		}))
	}
	if len(os.Args) > 4 { // It goes on after so many.
		from, _ := strconv.ParseInt(os.Args[4], 10, 64)
		next.Store(from)
	}
	var all sync.WaitGroup
	for range min(1000, 4<<20/(size+1)) {
		all.Go(func() {
			for n := next.Add(1); n <= total; n = next.Add(1) {
				data := make([]byte, size)
				rand.Read(data)
				ctx, cancel := context.WithTimeout(ctx, 6*time.Second)
				var err error
				key := ""
				for part := range max(parts, 1) {
					key += fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n, "/", part)))
				}
				switch os.Args[1] {
				case "runs":
					_, err = booking.Start(ctx, c, fmt.Sprint("booking-", n), data, keelson.StartOptions{Delay: 24 * time.Hour})
				case "jobs":
					_, err = jobs.Push(ctx, c, data)
				case "keys":
					err = keys.Put(ctx, c, key, data)
				case "soon":
					_, err = booking.Start(ctx, c, fmt.Sprint("soon-", n), data, keelson.StartOptions{Delay: 20 * time.Second})
				case "rm":
					err = keys.Delete(ctx, c, key)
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
