package node_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestNoNamesThatAWriterChoosesKeepANodeFromGivingItsMetrics(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	writer := cluster.Token(&api.CreateToken{Name: "writer", Right: api.Right_RIGHT_WRITE, Namespace: api.DefaultNamespace})
	monitor := cluster.Token(&api.CreateToken{Name: "monitor", Right: api.Right_RIGHT_MONITOR, Namespace: api.AllNamespaces})
	// This is what Prometheus's client hashes in front of the queue's name, to find series that it has been given twice.
	first, second := namesWithOneHash("keelson_queue_oldest_seconds\xffnamespace\xffdefault\xffqueue\xff")
	for _, queue := range []string{"control", first, second} {
		if _, err := apiconnect.NewQueuesClient(writer.At(cluster.Addrs[0])).Push(t.Context(), &api.Push{Queue: queue}); err != nil {
			t.Fatal(err)
		}
		response, err := monitor.HTTP(0).Get(trust.URL(cluster.Addrs[0]) + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || !strings.Contains(string(body), "keelson_replica_leads") || !strings.Contains(string(body), fmt.Sprintf("queue=%q", queue)) {
			t.Fatalf("after a push to the queue %q, /metrics answers %s: %.400s", queue, response.Status, body)
		}
	}
}

// namesWithOneHash gives two printable names that leave XXH64 in the same state, if they follow the prefix.
// They differ in the first lane of two stripes, and the second difference undoes the first.
func namesWithOneHash(prefix string) (first, second string) {
	const stripe, lane = 32, 8
	prime1, prime2 := uint64(11400714785074694791), uint64(14029467366897019727)
	inverse := new(big.Int).ModInverse(new(big.Int).SetUint64(prime2), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	round := func(state uint64, input []byte) uint64 {
		return bits.RotateLeft64(state+binary.LittleEndian.Uint64(input)*prime2, 31) * prime1
	}
	at := (len(prefix)/stripe + 1) * stripe
	a := []byte(prefix + strings.Repeat("q", at+2*stripe-len(prefix)))
	state := prime1 + prime2
	for i := 0; i < at; i += stripe {
		state = round(state, a[i:])
	}
	for b, random := slices.Clone(a), rand.New(rand.NewPCG(1, 2)); ; {
		for i := range lane {
			b[at+i] = byte('a' + random.IntN(26))
		}
		undoing := binary.LittleEndian.Uint64(a[at+stripe:]) + (round(state, a[at:])-round(state, b[at:]))*inverse
		binary.LittleEndian.PutUint64(b[at+stripe:], undoing)
		if !slices.ContainsFunc(b[at:], func(c byte) bool { return c < ' ' || c > '~' }) {
			return string(a[len(prefix):]), string(b[len(prefix):])
		}
	}
}
