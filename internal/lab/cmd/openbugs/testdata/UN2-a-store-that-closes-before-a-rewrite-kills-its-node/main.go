// "put" writes 48,000 values of 4 KB. "delete" deletes every second one. "check" reads them all.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"

	"keelson.dev/keelson"
)

var values = keelson.NewKeys[string]("v/")

func value(i int) string {
	r, b := rand.New(rand.NewPCG(1, uint64(i))), make([]byte, 4000)
	for j := range b {
		b[j] = 'a' + byte(r.IntN(26))
	}
	return string(b)
}

func main() {
	ctx := context.Background()
	c, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	var wg sync.WaitGroup
	for w := range 63 {
		wg.Go(func() {
			for i := w; i < 48000; i += 63 {
				var err error
				key := fmt.Sprint(i)
				switch op := os.Args[1]; {
				case op == "put":
					err = values.Put(ctx, c, key, value(i))
				case op == "delete" && i%2 == 0:
					err = values.Delete(ctx, c, key)
				case op == "check" && i%2 == 1:
					var got string
					if got, err = values.Get(ctx, c, key); err == nil && got != value(i) {
						err = fmt.Errorf("a wrong value")
					}
				}
				if err != nil {
					log.Fatal(key, ": ", err)
				}
			}
		})
	}
	wg.Wait()
}
