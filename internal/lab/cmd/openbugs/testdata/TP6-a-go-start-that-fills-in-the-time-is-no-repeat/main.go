package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"time"

	"keelson.dev/keelson"
)

type Order struct{ Item, Received string }

func (o *Order) UnmarshalJSON(data []byte) error {
	type plain Order
	err := json.Unmarshal(data, (*plain)(o))
	if o.Received == "" {
		o.Received = time.Now().Format(time.RFC3339)
	}
	return err
}

func main() {
	ctx, order := context.Background(), Order{Item: "lamp"}
	if os.Getenv("CONTROL") != "" {
		order.Received = "2027-01-10T09:00:00Z"
	}
	c, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	_, err = keelson.NewWorkflow[Order, string]("order").Start(ctx, c, "r", order)
	if err = errors.Join(err, keelson.NewKeys[Order]("orders/").Put(ctx, c, "o", order, keelson.WriteOptions{IdempotencyKey: "k"})); err != nil {
		log.Fatal(err)
	}
}
