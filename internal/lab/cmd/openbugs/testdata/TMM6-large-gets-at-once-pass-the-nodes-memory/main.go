// reads put|get KEYS CLIENTS WIDTH puts or gets so many values of 700 kB, WIDTH at a time.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"keelson.dev/keelson"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	count, _ := strconv.Atoi(os.Args[2])
	clients := make([]*keelson.Client, 0)
	n, _ := strconv.Atoi(os.Args[3])
	for range n {
		c, err := keelson.Connect(ctx)
		if err != nil {
			log.Fatal(err)
		}
		clients = append(clients, c)
	}
	keys := keelson.NewKeys[[]byte]("k")
	var all sync.WaitGroup
	width, _ := strconv.Atoi(os.Args[4])
	for first := range width {
		all.Go(func() {
			for i := first; i < count; i += width {
				var err error
				if c := clients[i%n]; os.Args[1] == "put" {
					value := make([]byte, 700_000)
					rand.Read(value)
					err = keys.Put(ctx, c, fmt.Sprint(i), value)
				} else {
					_, err = keys.Get(ctx, c, fmt.Sprint(i))
				}
				if err != nil {
					log.Fatal(err)
				}
			}
		})
	}
	all.Wait()
}
