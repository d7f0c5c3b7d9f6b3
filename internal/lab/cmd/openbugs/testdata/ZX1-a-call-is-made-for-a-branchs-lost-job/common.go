package main

import (
	"context"
	"log"
	"os"

	"keelson.dev/keelson"
)

var (
	ctx     = context.Background()
	control = os.Getenv("CONTROL") != ""
	client  = must(keelson.Connect(ctx))
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// edit gets a key, changes it and puts it, in one transaction.
func edit[T any](key string, change func(*T)) error {
	keys := keelson.NewKeys[T]("")
	return client.Transact(ctx, func(tx *keelson.Tx) error {
		v, err := keys.GetTx(tx, key)
		if err != nil {
			return err
		}
		change(&v)
		return keys.PutTx(tx, key, v)
	})
}

func put[T any](key string, v T) { must(0, keelson.NewKeys[T]("").Put(ctx, client, key, v)) }
func raw(key string) string      { return string(must(keelson.NewKeys[[]byte]("").Get(ctx, client, key))) }
