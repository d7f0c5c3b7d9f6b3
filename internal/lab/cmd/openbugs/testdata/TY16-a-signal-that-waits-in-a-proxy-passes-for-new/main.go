// "worker" runs bookings, each of which charges once. The gateway's file has a line with the input and the key of each charge.
// "proxy" passes HTTP requests from one address to another.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"

	"keelson.dev/keelson"
)

var (
	booking  = keelson.NewWorkflow[string, string]("booking")
	bookings = keelson.NewQueue[string]("bookings")
)

func main() {
	ctx := context.Background()
	c := must(keelson.Connect(ctx))
	switch os.Args[1] {
	case "worker":
		worker := keelson.NewWorker(c)
		booking.HandleQueue(worker, bookings, func(run *keelson.Run, input string) (string, error) {
			return "", run.Call("charge", func(_ context.Context, key string) error {
				f := must(os.OpenFile("gateway", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
				fmt.Fprintln(f, input, key)
				return f.Close()
			})
		})
		log.Fatal(worker.Run(ctx))
	case "proxy":
		log.Fatal(http.ListenAndServe(os.Args[2], httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: os.Args[3]})))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
