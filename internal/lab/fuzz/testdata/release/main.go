// This program is built in the last release's tree. It copies a log from its input to its output, with the sums that those views give.
package main

import (
	"errors"
	"log"
	"os"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/lab/fuzz/replay"
	"keelson.dev/keelson/internal/storage/store"
)

func main() {
	events, err := replay.Read(os.Stdin)
	open := func(s *store.Store) replay.Machine { return view.New(s) }
	if err := errors.Join(err, events.Play(open), events.Write(os.Stdout)); err != nil {
		log.Fatal(err)
	}
}
