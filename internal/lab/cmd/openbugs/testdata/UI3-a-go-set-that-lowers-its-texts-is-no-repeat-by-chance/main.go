// It sends 60 keyed puts twice each, and prints how many repeats were refused.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"

	"keelson.dev/keelson"
)

// tags lowers its texts and drops repeats as it is read.
type tags []string

func (t *tags) UnmarshalJSON(data []byte) error {
	var given []string
	err, set := json.Unmarshal(data, &given), map[string]bool{}
	for _, tag := range given {
		set[strings.ToLower(tag)] = true
	}
	if *t = slices.Collect(maps.Keys(set)); os.Getenv("CONTROL") != "" {
		slices.Sort(*t)
	}
	return err
}

type load struct{ Tags tags }

func main() {
	ctx, refused := context.Background(), 0
	c, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	loads, value := keelson.NewKeys[load](""), load{tags{"Cold", "Fragile", "Heavy"}}
	for i := range 60 {
		key := fmt.Sprint(os.Args[1], i)
		once := keelson.WriteOptions{IdempotencyKey: key}
		if err := loads.Put(ctx, c, key, value, once); err != nil {
			log.Fatal(err)
		}
		if err := loads.Put(ctx, c, key, value, once); err != nil {
			if refused++; refused == 1 {
				log.Print(err)
			}
		}
	}
	fmt.Println(refused)
}
