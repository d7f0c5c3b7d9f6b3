// Signup is the program of docs/guides/from-kafka-redis-sqs.md. One transaction writes a key, a record and a job.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"

	"keelson.dev/keelson"
)

var (
	emails   = keelson.NewKeys[string]("email/")
	events   = keelson.NewStreams[string]("events/")
	welcomes = keelson.NewQueue[string]("welcomes")
)

func signUp(ctx context.Context, client *keelson.Client, user, email string) error {
	name := "{" + user + "}"
	return client.Transact(ctx, func(tx *keelson.Tx) error {
		if err := emails.CreateTx(tx, name, email); err != nil { // in place of Redis's SET NX
			return err
		}
		if _, err := events.AppendTx(tx, name, "signed up"); err != nil { // in place of Kafka's send
			return err
		}
		_, err := welcomes.PushTx(tx, email) // in place of SQS's SendMessage
		return err
	})
}

func demo(ctx context.Context, client *keelson.Client) error {
	for _, email := range []string{"ada@example.com", "other@example.com"} {
		switch err := signUp(ctx, client, "ada", email); {
		case errors.Is(err, keelson.ErrConflict):
			fmt.Println(email, "finds the name taken")
		case err != nil:
			return err
		default:
			fmt.Println(email, "has signed up")
		}
	}
	return nil
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err == nil {
		err = errors.Join(demo(ctx, client), client.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}
