// fill KIND FROM TO SIZE writes random values until TO or a refusal, and prints how many were acknowledged.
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
	arg := func(i int) int64 { n, _ := strconv.ParseInt(os.Args[i], 10, 64); return n }
	c, err := keelson.Connect(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	keys, streams, jobs := keelson.NewKeys[[]byte]("k"), keelson.NewStreams[[]byte]("s"), keelson.NewQueue[[]byte]("q")
	one := func(i int64) (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
		defer cancel()
		value := make([]byte, arg(4))
		rand.Read(value)
		switch os.Args[1] {
		case "put":
			err = keys.Put(ctx, c, fmt.Sprint(i), value)
		case "get":
			_, err = keys.Get(ctx, c, fmt.Sprint(i))
		case "delete":
			err = keys.Delete(ctx, c, fmt.Sprint(i))
		case "append":
			_, err = streams.Append(ctx, c, fmt.Sprint(i%10), [][]byte{value})
		case "push":
			_, err = jobs.Push(ctx, c, value)
		case "pop":
			var job keelson.Job[[]byte]
			if job, err = jobs.Pop(ctx, c); err == nil {
				err = job.Ack(ctx, c)
			}
		}
		return err
	}
	var next, acked atomic.Int64
	var all sync.WaitGroup
	var once sync.Once
	next.Store(arg(2) - 1)
	for range max(4, min(128, 400_000/arg(4))) {
		all.Go(func() {
			for i := next.Add(1); i < arg(3); i = next.Add(1) {
				if err := one(i); err != nil {
					once.Do(func() { log.Print(err) })
					return
				}
				acked.Add(1)
				time.Sleep(15 * time.Millisecond)
			}
		})
	}
	all.Wait()
	fmt.Println(acked.Load())
}
