// Each watch has a prefix of its own, and all puts are spread over those. The watchers take a break, as in a deploy, and go on from their cursors.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
)

const watches, rate, seconds = 12000, 9000, 100

func end(format string, args ...any) {
	fmt.Printf(format+"\n", args...)
	os.Exit(0)
}

func main() {
	ctx := context.Background()
	pause, err := time.ParseDuration(os.Args[1])
	if err != nil {
		end("no length of the break: %v", err)
	}
	connect := func() *keelson.Client {
		c, err := keelson.Connect(ctx)
		if err != nil {
			end("no connection: %v", err)
		}
		return c
	}
	keys := keelson.NewKeys[int64]("{site}/")
	unseen := make([]atomic.Int64, watches) // how many of its changes each has yet to get
	newest := make([]atomic.Int64, watches) // when the last that it has got was written
	first, stop := context.WithCancel(ctx)
	resume := make(chan struct{})
	var client *keelson.Client
	for i := range watches {
		if i%500 == 0 {
			client = connect()
		}
		w, err := keys.Watch(ctx, client, keelson.WatchOptions{Prefix: fmt.Sprintf("user-%d/", i)})
		if err != nil {
			end("no watch: %v", err)
		}
		newest[i].Store(time.Now().UnixMilli())
		follow := func(ctx context.Context) {
			for change, err := range w.Changes(ctx) {
				if ctx.Err() != nil && err != nil {
					return
				} else if err != nil {
					end("wrong: a watch has failed: %v", err)
				}
				unseen[i].Add(-1)
				newest[i].Store(change.Value)
			}
		}
		go func() {
			follow(first)
			<-resume
			follow(ctx)
		}()
	}
	writer := connect()
	var puts atomic.Int64
	for range 10 {
		go func() {
			for range time.Tick(time.Second * 500 / rate) {
				users, now := make([]int, 50), time.Now().UnixMilli()
				for i := range users {
					users[i] = rand.N(watches)
					unseen[users[i]].Add(1)
				}
				if err := writer.Transact(ctx, func(tx *keelson.Tx) error {
					for i, user := range users {
						_ = keys.PutTx(tx, fmt.Sprintf("user-%d/%d", user, i), now)
					}
					return nil
				}); err != nil {
					end("a put has failed: %v", err)
				}
				puts.Add(50)
			}
		}()
	}
	report := func(when string) time.Duration {
		lags, all := make([]int64, watches), int64(0)
		for i := range lags {
			if n := unseen[i].Load(); n > 0 {
				lags[i], all = time.Now().UnixMilli()-newest[i].Load(), all+n
			}
		}
		slices.Sort(lags)
		lag := time.Duration(lags[watches/2]) * time.Millisecond
		fmt.Printf("%s: the median watch is %v behind, %d changes are unseen, after %d more puts\n", when, lag, all, puts.Swap(0))
		return lag
	}
	time.Sleep(10 * time.Second)
	if report("before") > 2*time.Second {
		end("the watches were behind before anything had happened")
	}
	stop()
	time.Sleep(pause)
	report("at the end of the break")
	close(resume)
	var lag time.Duration
	for s, calm := 10, 0; s <= seconds; s += 10 {
		time.Sleep(10 * time.Second)
		if lag, calm = report(fmt.Sprint("after ", s, " s")), calm+1; lag > 2*time.Second {
			calm = 0
		}
		if calm == 2 {
			end("right: the watches are level after %d s", s-10)
		}
	}
	if lag > 2*time.Second {
		end("wrong: %d s after a break of %v, the median watch is still %v behind", seconds, pause, lag)
	}
	end("right: the watches are level after %d s", seconds)
}
