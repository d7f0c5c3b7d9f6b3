package load

import (
	"context"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

// misuses are requests that docs/errors.md and docs/limits.md say are refused. Each begins with a sound put.
var misuses = []struct {
	name, code string
	effects    []object
}{
	{"two routes", "cross_route", []object{stray, {"put": object{"key": "{elsewhere}"}}}},
	{"a value over 1 MiB", "too_large", []object{stray, {"put": object{"key": record.Stray + "2", "value": make([]byte, 1<<20+1)}}}},
	{"a name over 512 bytes", "too_large", []object{stray, {"put": object{"key": record.Stray + strings.Repeat("x", 512)}}}},
	{"over 256 effects", "too_large", slices.Repeat([]object{stray}, 257)},
	{"an add beyond its bound", "out_of_bounds", []object{stray, {"add": object{"key": record.Stray + "2", "delta": -1, "min": 0}}}},
	{"a swap from a version that never was", "conflict", []object{stray, {"put": object{"key": record.Stray + "2", "ifVersion": 1}}}},
	{"an append at the wrong end", "conflict", []object{stray, {"append": object{"stream": record.Stray, "records": [][]byte{{1}}, "ifEnd": 1}}}},
	{"an ack with a lease that was never given", "lease_lost", []object{stray, {"ack": object{"lease": "1:1@stray"}}}},
}

var stray = object{"put": object{"key": record.Stray, "value": []byte("stray")}}

func misuse(a *actor) {
	m := misuses[a.IntN(len(misuses))]
	a.try(record.Op{Kind: record.Misuse, Name: m.name, Key: m.code}, time.Second, func(ctx context.Context, op *record.Op) error {
		_, err := a.web.call(ctx, op, "Transactions/Commit", object{"effects": m.effects})
		return err
	})
}
