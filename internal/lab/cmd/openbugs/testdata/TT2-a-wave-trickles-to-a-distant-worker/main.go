// "start RUNS BYTES MS": starts runs that sleep until that instant, or with 0 wait for a signal. "signal RUNS": wakes those.
// "work": a worker, which prints a line for each run that goes on. "link FROM TO MS": a link with that round trip.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"keelson.dev/keelson"
)

type input struct {
	WakeMs   int64
	Manifest string
}

var (
	booking = keelson.NewWorkflow[input, int]("booking")
	goOn    = keelson.NewSignal[int]("go-on")
)

func main() {
	ctx := context.Background()
	number := func(i int) int { return must(strconv.Atoi(os.Args[i])) }
	switch os.Args[1] {
	case "work":
		w := keelson.NewWorker(must(keelson.Connect(ctx, keelson.Options{OneConnection: true})))
		booking.Handle(w, func(run *keelson.Run, in input) (_ int, err error) {
			if in.WakeMs == 0 {
				_, err = goOn.Wait(run, time.Hour)
			} else {
				err = keelson.SleepUntil(run, "wait", time.UnixMilli(in.WakeMs))
			}
			if err != nil {
				return 0, err
			}
			return keelson.Commit(run, "go on", func(*keelson.Tx) (int, error) { return fmt.Println(time.Now().UnixMilli()) })
		})
		if err := w.Run(stopped(ctx)); err != nil {
			log.Print(err)
		}
	case "start":
		c := must(keelson.Connect(ctx))
		for i := range number(2) {
			must(booking.Start(ctx, c, fmt.Sprint(i), input{int64(number(4)), strings.Repeat("x", number(3))}))
		}
	case "signal":
		c := must(keelson.Connect(ctx))
		for i := range number(2) {
			must(goOn.Send(ctx, c, fmt.Sprint(i), 0))
		}
	case "link":
		listener, delay := must(net.Listen("tcp", os.Args[2])), time.Duration(number(4))*time.Millisecond/2
		for {
			near, far := must(listener.Accept()), must(net.Dial("tcp", os.Args[3]))
			go carry(near, far, delay)
			go carry(far, near, delay)
		}
	}
}

func stopped(ctx context.Context) context.Context {
	ctx, _ = signal.NotifyContext(ctx, syscall.SIGTERM)
	return ctx
}

// carry delays bytes, and bounds no rate.
func carry(from, to net.Conn, delay time.Duration) {
	type piece struct {
		due  time.Time
		data []byte
	}
	pieces := make(chan piece, 1<<16)
	go func() {
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
		to.Close()
	}()
	defer close(pieces)
	for buffer := make([]byte, 1<<20); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		pieces <- piece{time.Now().Add(delay), append([]byte(nil), buffer[:n]...)}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
