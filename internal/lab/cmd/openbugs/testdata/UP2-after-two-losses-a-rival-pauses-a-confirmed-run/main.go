// "worker" runs a workflow that makes two calls. The file "gateway" has the run's id and the key of each charge. "start KEY TIMEOUT" starts order-1.
// "edge" kills two nodes just before a given second, starts order-1 before that second, and another run after it.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"syscall"
	"time"

	"keelson.dev/keelson"
)

var charge = keelson.NewWorkflow[string, string]("charge")

var idle = keelson.NewWorkflow[string, string]("idle")

func main() {
	ctx := context.Background()
	c := must(keelson.Connect(ctx))
	if os.Args[1] == "start" {
		ctx, cancel := context.WithTimeout(ctx, must(time.ParseDuration(os.Args[3])))
		defer cancel()
		must(charge.Start(ctx, c, "order-1", "", keelson.StartOptions{IdempotencyKey: os.Args[2]}))
		return
	}
	if os.Args[1] == "edge" { // edge SECOND KEY PID PID
		edge := time.Unix(must(strconv.ParseInt(os.Args[2], 10, 64)), 0)
		start := func(w func(context.Context)) {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			go func() { defer cancel(); w(ctx) }()
		}
		time.Sleep(time.Until(edge.Add(-2 * time.Second)))
		must(idle.Start(ctx, c, "warm", ""))
		time.Sleep(time.Until(edge.Add(-200 * time.Millisecond)))
		for _, pid := range os.Args[4:] {
			syscall.Kill(must(strconv.Atoi(pid)), syscall.SIGKILL)
		}
		time.Sleep(50 * time.Millisecond)
		start(func(ctx context.Context) {
			log.Println(charge.Start(ctx, c, "order-1", "", keelson.StartOptions{IdempotencyKey: os.Args[3]}))
		})
		time.Sleep(time.Until(edge.Add(20 * time.Millisecond)))
		start(func(ctx context.Context) { log.Println(idle.Start(ctx, c, "later", "")) })
		time.Sleep(2100 * time.Millisecond)
		return
	}
	worker := keelson.NewWorker(c)
	charge.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		id := run.ID()
		call := func(_ context.Context, key string) error {
			f := must(os.OpenFile("gateway", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
			fmt.Fprintln(f, id, key)
			return f.Close()
		}
		if err := run.Call("reserve", call); err != nil {
			return "", err
		}
		return "", run.Call("charge", call)
	})
	log.Fatal(worker.Run(ctx))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
