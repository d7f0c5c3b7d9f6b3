//go:build open

package worker_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/driver"
)

// Each client needs far less than a turn, as it would for a long round trip. But together they need over two seconds.
func TestClientsInALongLineKeepTheirPlaces(t *testing.T) {
	const clients, roundTrip = 48, 50 * time.Millisecond
	s := newSite(t)
	key := s.name("key", 0)
	check(t, counts.Put(t.Context(), s.client, key, 0))
	var crowd []site
	for range clients {
		crowd = append(crowd, s.in(t, s.namespace))
	}
	loser, err := driver.Connect(t.Context(), driver.Options{Addrs: s.Addrs})
	check(t, err)
	t.Cleanup(func() { loser.Close() })
	_, turn, err := loser.TakeTurn(t.Context(), driver.Swap{Namespace: s.namespace, Key: key, AfterConflict: true})
	check(t, err)
	turn.Pass()

	var attempts atomic.Int32
	var swaps sync.WaitGroup
	for _, one := range crowd {
		swaps.Go(func() {
			err := one.client.Transact(t.Context(), func(tx *keelson.Tx) error {
				attempts.Add(1)
				count, err := counts.GetTx(tx, key)
				if err != nil {
					return err
				}
				time.Sleep(roundTrip)
				return counts.PutTx(tx, key, count+1)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	swaps.Wait()
	want(t, "the count", s.count(key), clients)
	want(t, "attempts", int(attempts.Load()), clients)
}
