// Tracing follows a run with OpenTelemetry. Start `keelson dev`, then run it. It prints each span as it
// ends. To see them in Jaeger or Tempo, give the provider an OTLP exporter in place of the printer.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"keelson.dev/keelson"
)

var (
	Order   = keelson.NewWorkflow[string, string]("order")
	Shipped = keelson.NewSignal[string]("shipped")
)

func order(run *keelson.Run, item string) (string, error) {
	declined := false
	_, err := keelson.Call(run, "charge", func(ctx context.Context, key string) (string, error) {
		// ctx carries this attempt's span, which an instrumented HTTP or gRPC client would pass on.
		if declined = !declined; declined {
			return "", errors.New("the gateway is busy")
		}
		return "paid", nil
	})
	if err != nil {
		return "", err
	}
	run.Logger().Info("waiting for the warehouse", "item", item)
	return Shipped.Wait(run, time.Minute)
}

// shop starts a run and signals it, each in a trace of its own, as two services would.
func shop(ctx context.Context, addr string, spans io.Writer) error {
	provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(printer{spans}))
	client, err := keelson.Connect(ctx, keelson.Options{Addr: addr, Tracing: provider})
	if err != nil {
		return err
	}
	defer client.Close()
	worker := keelson.NewWorker(client)
	Order.Handle(worker, order)
	working, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- worker.Run(working) }()

	id, tracer := fmt.Sprint("order-", rand.Uint32()), provider.Tracer("shop")
	checkout, span := tracer.Start(ctx, "checkout")
	_, err = Order.Start(checkout, client, id, "anchor")
	span.End()
	if err == nil {
		time.Sleep(200 * time.Millisecond)
		dispatch, span := tracer.Start(ctx, "dispatch")
		_, err = Shipped.Send(dispatch, client, id, "truck-7")
		span.End()
	}
	if err == nil {
		_, err = Order.Await(ctx, client, id)
	}
	stop()
	return errors.Join(err, <-stopped)
}

type printer struct{ to io.Writer }

func (printer) Shutdown(context.Context) error { return nil }

func (p printer) ExportSpans(_ context.Context, spans []sdktrace.ReadOnlySpan) error {
	for _, s := range spans {
		note := s.Status().Description
		for _, link := range s.Links() {
			note = fmt.Sprintf("linked to trace %.8s", link.SpanContext.TraceID())
		}
		fmt.Fprintf(p.to, "trace %.8s  %-12s %4d ms  %s\n", s.SpanContext().TraceID(), s.Name(), s.EndTime().Sub(s.StartTime()).Milliseconds(), note)
	}
	return nil
}

func main() {
	if err := shop(context.Background(), "", os.Stdout); err != nil {
		log.Fatal(err)
	}
}
