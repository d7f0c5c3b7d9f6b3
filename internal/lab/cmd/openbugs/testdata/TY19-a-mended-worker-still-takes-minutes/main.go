// Workers that panic block 200 runs. 25 s later one with mended code joins them.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"strconv"
	"time"

	"keelson.dev/keelson"
)

var wf = keelson.NewWorkflow[string, string]("w")

func main() {
	ctx := context.Background()
	serve := func(good bool) {
		w := keelson.NewWorker(must(keelson.Connect(ctx)), keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		wf.Handle(w, func(run *keelson.Run, _ string) (string, error) {
			if !good {
				panic("bug")
			}
			return "", nil
		})
		go w.Run(ctx)
	}
	for range must(strconv.Atoi(os.Args[1])) {
		serve(false)
	}
	c := must(keelson.Connect(ctx))
	for i := range 200 {
		must(wf.Start(ctx, c, fmt.Sprint("r", i), ""))
	}
	time.Sleep(25 * time.Second)
	serve(true)
	for i := range 12 {
		time.Sleep(5 * time.Second)
		n := must(c.CountRuns(ctx, keelson.RunFilter{Status: "completed"}))
		fmt.Println(5*i+5, "s:", n)
		if n == 200 {
			return
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
