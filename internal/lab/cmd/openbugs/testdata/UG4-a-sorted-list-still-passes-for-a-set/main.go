package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"

	"keelson.dev/keelson"
)

var ctx, raw, isControl = context.Background(), keelson.NewKeys[[]byte](""), os.Getenv("CONTROL") != ""

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type Stop struct {
	City  string
	Notes map[string]string `json:",omitempty"`
}
type bareStop struct{ City string }

func (s Stop) city() string     { return s.City }
func (s bareStop) city() string { return s.City }

// SortedList holds no set. Only a Stop has a map.
type SortedList[T interface{ city() string }] struct{ items []T }

func (l SortedList[T]) MarshalJSON() ([]byte, error) { return json.Marshal(l.items) }
func (l *SortedList[T]) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, &l.items)
	slices.SortFunc(l.items, func(a, b T) int { return cmp.Compare(a.city(), b.city()) })
	return err
}

type Trip[L any] struct {
	N     int
	Stops L
}

func edit[L any](c *keelson.Client) error {
	trips := keelson.NewKeys[Trip[L]]("")
	return c.Transact(ctx, func(tx *keelson.Tx) error {
		trip := must(trips.GetTx(tx, "go"))
		trip.N++
		return trips.PutTx(tx, "go", trip)
	})
}

func main() {
	c := must(keelson.Connect(ctx))
	must(0, raw.Put(ctx, c, "go", []byte(`{"N":1,"Stops":[{"City":"Oslo"},{"City":"Bern"}]}`)))
	if isControl {
		log.Println(edit[SortedList[bareStop]](c))
	} else {
		log.Println(edit[SortedList[Stop]](c))
	}
	fmt.Println("go-item-with-a-map", string(must(raw.Get(ctx, c, "go"))))
}
