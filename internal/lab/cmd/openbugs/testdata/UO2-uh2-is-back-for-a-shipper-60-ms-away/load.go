// load SECONDS BYTES puts so many random bytes a second under one route.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"keelson.dev/keelson"
)

func main() {
	ctx := context.Background()
	seconds, _ := strconv.Atoi(os.Args[1])
	rate, _ := strconv.Atoi(os.Args[2])
	c, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	tick := time.Tick(50 * time.Millisecond)
	for i := range seconds * 20 {
		<-tick
		value := make([]byte, rate/20)
		rand.Read(value)
		if err := keelson.NewKeys[[]byte]("{site}/").Put(ctx, c, fmt.Sprint(i%100), value); err != nil {
			log.Fatal(err)
		}
	}
}
