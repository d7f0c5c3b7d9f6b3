// Command flood is a crowd of bad clients. It shows what a node does under them when it is run beside
// a good one, such as `flood -bystander` or `keelson bench kv`. It writes to the namespace "flood".
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/kit/wait"
)

func main() {
	addr := flag.String("addr", "localhost:7420", "the node to flood")
	kind := flag.String("kind", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(kinds))))
	clients := flag.Int("clients", 1000, "how many connections; each is made again when it ends")
	duration := flag.Duration("duration", 20*time.Second, "how long")
	bystander := flag.Bool("bystander", false, "be a well-behaved client in another namespace instead, and say how that was served")
	flag.Parse()
	if *bystander {
		ctx, cancel := context.WithTimeout(context.Background(), *duration)
		err := standBy(ctx, *addr, os.Stdout)
		if cancel(); err != nil {
			log.Fatal(err)
		}
		return
	}
	behave := kinds[*kind]
	if behave == nil {
		log.Fatalf("there is no flood of the kind %q: see -help", *kind)
	}
	if err := prepare(*addr); err != nil {
		log.Fatal(err)
	}
	f := &flood{addr: *addr, seen: map[string]int{}}
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	var all sync.WaitGroup
	for range *clients {
		all.Go(func() {
			for ctx.Err() == nil {
				began := time.Now()
				_ = behave(ctx, f)
				f.lasted(time.Since(began))
				if ctx.Err() == nil {
					f.count("connection ended")
					wait.For(ctx, time.Second)
				}
			}
		})
	}
	all.Wait()
	fmt.Printf("%v; the longest connection lasted %.0f s\n", f.seen, f.longest.Seconds())
}

// flood counts what its clients are told.
type flood struct {
	addr    string
	mu      sync.Mutex
	seen    map[string]int
	longest time.Duration
}

func (f *flood) lasted(d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.longest = max(f.longest, d)
}

func (f *flood) count(what string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen[what]++
}
