package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
)

// exampleClient stands in for `keelson dev` and keelson.Connect.
func exampleClient() (client *keelson.Client, stop func()) {
	dir, err := os.MkdirTemp("", "keelson-example-")
	exitOn(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	exitOn(err)
	n, err := node.Start(node.Config{Dir: dir, Listener: listener})
	exitOn(err)
	_, err = n.Init(context.Background(), &api.Init{Addrs: []string{n.Addr()}, Partitions: 2})
	exitOn(err)
	client, err = keelson.Connect(context.Background(), keelson.Options{Addr: n.Addr()})
	exitOn(err)
	return client, func() { exitOn(errors.Join(client.Close(), n.Close(), os.RemoveAll(dir))) }
}

func exitOn(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleKeys() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	drivers := keelson.NewKeys[string]("driver/")

	exitOn(drivers.Put(ctx, client, "truck-7", "Ada"))
	fmt.Println(drivers.Get(ctx, client, "truck-7"))
	fmt.Println(errors.Is(drivers.Create(ctx, client, "truck-7", "Bob"), keelson.ErrConflict))

	exitOn(drivers.Delete(ctx, client, "truck-7"))
	_, err := drivers.Get(ctx, client, "truck-7")
	fmt.Println(errors.Is(err, keelson.ErrNotFound))
	// Output:
	// Ada <nil>
	// true
	// true
}

func ExampleKeys_Swap() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	drivers := keelson.NewKeys[string]("driver/")
	exitOn(drivers.Put(ctx, client, "truck-7", "Ada"))

	seen, err := drivers.Lookup(ctx, client, "truck-7")
	exitOn(err)
	for _, rival := range []string{"Bob", "Cy"} {
		_, err := drivers.Swap(ctx, client, "truck-7", seen.Version, rival)
		fmt.Println(rival, err == nil)
	}
	// Output:
	// Bob true
	// Cy false
}

func ExampleKeys_Scan() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	capacity := keelson.NewKeys[int]("capacity/")
	for name, pallets := range map[string]int{"truck-9": 2, "van-1": 1, "truck-7": 24} {
		exitOn(capacity.Put(ctx, client, name, pallets))
	}

	for truck, err := range capacity.Scan(ctx, client, keelson.ScanOptions{Prefix: "truck-"}) {
		exitOn(err)
		fmt.Println(truck.Key, truck.Value)
	}
	// Output:
	// truck-7 24
	// truck-9 2
}

func ExampleKeys_Watch() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	ports := keelson.NewKeys[string]("ports/")

	watch, err := ports.Watch(ctx, client)
	exitOn(err)
	exitOn(ports.Put(ctx, client, "bergen", "closed"))

	for change, err := range watch.Changes(ctx) {
		exitOn(err)
		fmt.Println(change.Key, change.Value)
		break // watch.Cursor() would let another process go on from here
	}
	// Output: bergen closed
}

func ExampleStreams() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	type Event struct{ Booking, What string }
	events := keelson.NewStreams[Event]("events/")

	_, err := events.Append(ctx, client, "acme", []Event{{"b1", "reserved"}, {"b1", "paid"}})
	exitOn(err)

	for record, err := range events.Read(ctx, client, "acme") {
		exitOn(err)
		fmt.Println(record.Offset, record.Value.What)
	}
	// Output:
	// 0 reserved
	// 1 paid
}

func ExampleStreams_Consume() {
	ctx, done := context.WithCancel(context.Background())
	client, stop := exampleClient()
	defer stop()
	events := keelson.NewStreams[string]("events/")
	_, err := events.Append(ctx, client, "acme", []string{"paid"})
	exitOn(err)

	// Run this in several processes, and they share the streams.
	opts := keelson.GroupOptions{Streams: []string{"acme", "globex"}}
	exitOn(events.Consume(ctx, client, "billing", opts, func(_ context.Context, record keelson.Record[string]) error {
		fmt.Println(record.Stream, record.Value)
		done()
		return nil
	}))
	// Output: acme paid
}

func ExampleQueue_Consume() {
	ctx, done := context.WithCancel(context.Background())
	client, stop := exampleClient()
	defer stop()
	emails := keelson.NewQueue[string]("emails")
	_, err := emails.Push(ctx, client, "ada@example.com")
	exitOn(err)

	exitOn(emails.Consume(ctx, client, keelson.ConsumeOptions{}, func(_ context.Context, job keelson.Job[string]) error {
		fmt.Println("attempt", job.Attempt, "to write to", job.Payload)
		done()
		return nil // acks the job
	}))
	// Output: attempt 1 to write to ada@example.com
}

// Each tenant may have one job out, so Ada's second waits for her first, and Bob's does not.
func ExampleQueue_SetLimit() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	prints := keelson.NewQueue[string]("prints")
	exitOn(prints.SetLimit(ctx, client, keelson.Limit{EachKey: true, Concurrency: 1}))
	pop := func() keelson.Job[string] {
		job, err := prints.Pop(ctx, client)
		fmt.Println(job.Payload, err)
		return job
	}

	_, err := prints.Push(ctx, client, "Ada's first", keelson.PushOptions{FairnessKey: "ada"})
	exitOn(err)
	first := pop()
	_, err = prints.Push(ctx, client, "Ada's second", keelson.PushOptions{FairnessKey: "ada"})
	exitOn(err)
	_, err = prints.Push(ctx, client, "Bob's first", keelson.PushOptions{FairnessKey: "bob"})
	exitOn(err)
	pop()
	exitOn(first.Ack(ctx, client))
	pop()
	// Output:
	// Ada's first <nil>
	// Bob's first <nil>
	// Ada's second <nil>
}

func ExampleQueue_DeadLetters() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	emails := keelson.NewQueue[string]("emails")
	_, err := emails.Push(ctx, client, "ada@", keelson.PushOptions{MaxAttempts: 1})
	exitOn(err)
	job, err := emails.Pop(ctx, client)
	exitOn(err)
	exitOn(job.Release(ctx, client, errors.New("no such address")))

	for dead, err := range emails.DeadLetters(ctx, client) {
		exitOn(err)
		fmt.Println(dead.Payload, dead.LastError)
	}
	fmt.Println(emails.Redrive(ctx, client, job.ID))
	// Output:
	// ada@ no such address
	// 1 <nil>
}

// Ack a job, swap a key and append a record, or do none of it. The braces give all three one route.
func ExampleClient_Transact() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	loads, capacity, manifests := keelson.NewQueue[int]("loads"), keelson.NewKeys[int]("capacity/"), keelson.NewStreams[int]("manifest/")
	exitOn(capacity.Put(ctx, client, "{truck-7}", 24))
	_, err := loads.Push(ctx, client, 4, keelson.PushOptions{Route: "truck-7"})
	exitOn(err)

	job, err := loads.Pop(ctx, client)
	exitOn(err)
	exitOn(client.Transact(ctx, func(tx *keelson.Tx) error {
		free, err := capacity.GetTx(tx, "{truck-7}")
		if err != nil {
			return err
		}
		if free < job.Payload {
			return errors.New("the truck is full")
		}
		_, err = manifests.AppendTx(tx, "{truck-7}", job.Payload)
		return errors.Join(err, capacity.PutTx(tx, "{truck-7}", free-job.Payload), job.AckTx(tx))
	}))

	fmt.Println(capacity.Get(ctx, client, "{truck-7}"))
	// Output: 20 <nil>
}

func ExampleCounters_AddWithin() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	seats := keelson.NewCounters("seats/")
	exitOn(seats.Put(ctx, client, "flight-1", 3))

	for range 2 {
		left, err := seats.AddWithin(ctx, client, "flight-1", -2, 0, 180)
		if errors.Is(err, keelson.ErrOutOfBounds) {
			fmt.Println("sold out")
			continue
		}
		fmt.Println(left, err)
	}
	// Output:
	// 1 <nil>
	// sold out
}

func ExampleWriteOptions() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	points := keelson.NewCounters("points/")

	for range 2 { // as a webhook that is delivered twice
		fmt.Println(points.Add(ctx, client, "ada", 10, keelson.WriteOptions{IdempotencyKey: "delivery-17"}))
	}
	// Output:
	// 10 <nil>
	// 10 <nil>
}

func ExampleClient_TransactOnce() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	points, statements := keelson.NewCounters("points/"), keelson.NewStreams[string]("statement/")

	for range 2 {
		fmt.Println(client.TransactOnce(ctx, "{ada}/delivery-17", func(tx *keelson.Tx) error {
			if _, err := statements.AppendTx(tx, "{ada}", "10 points for a delivery"); err != nil {
				return err
			}
			_, err := points.AddTx(tx, "{ada}", 10)
			return err
		}))
	}
	// Output:
	// true <nil>
	// false <nil>
}

func ExampleRest() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	type address struct {
		City string
		Rest keelson.Rest `json:",embed"`
	}
	type customer struct{ Home, Billing address }
	customers, asText := keelson.NewKeys[customer]("customer/"), keelson.NewKeys[string]("customer/")
	exitOn(asText.Put(ctx, client, "ada", `{"Home":{"City":"Oslo","Zip":"0150"},"Vip":true}`)) // as newer code has written it

	exitOn(client.Transact(ctx, func(tx *keelson.Tx) error {
		ada, err := customers.GetTx(tx, "ada")
		if err != nil {
			return err
		}
		ada.Billing = ada.Home
		return customers.PutTx(tx, "ada", ada)
	}))
	fmt.Println(asText.Get(ctx, client, "ada"))
	// Output: {"Home":{"City":"Oslo","Zip":"0150"},"Billing":{"City":"Oslo","Zip":"0150"},"Vip":true} <nil>
}
