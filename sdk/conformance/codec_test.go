package conformance

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAClientWithACodecDoesNotBelieveAPlantedValue(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 1})
	var plays all
	defer plays.Wait()
	for sdk := range sdks {
		s := startSubject(t, sdk)
		plays.run(t, sdk, func(t *testing.T) {
			plain := newPlace(c)
			strict := with(plain, "secret", strings.Repeat("k", 32))
			play(t, "testdata/planted", client{s, t, strict}, client{s, t, plain})
			play(t, "testdata/planted-accepted", client{s, t, with(strict, "acceptPlain", true)}, client{s, t, plain})
		})
	}
}

func TestNoPayloadPassesTheCodecBy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 3})
	subjects := map[string]*subject{}
	for sdk := range sdks {
		subjects[sdk] = startSubject(t, sdk)
	}
	var plays all
	defer plays.Wait()
	for sdk, own := range subjects {
		for otherSDK, other := range subjects {
			plays.run(t, sdk+"+"+otherSDK, func(t *testing.T) {
				var seen atomic.Int64
				var leak atomic.Pointer[api.Command]
				p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
				p.withhold.Store(new(func(cmd *api.Command) bool {
					seen.Add(1)
					// Besides the story's word, these are in the messages of its errors. The code "boom" is not secret.
					for _, secret := range []string{"SECRET", "charge: ", "a bug"} {
						if bytes.Contains(api.Encode(cmd), []byte(secret)) || cmd.GetStep().GetRetry().GetError() == "boom" {
							leak.Store(cmd)
						}
					}
					return false
				}))
				place := with(with(newPlace(c), "addr", p.addr), "secret", strings.Repeat("k", 32))
				play(t, "testdata/secrets", client{own, t, place}, client{other, t, place})
				play(t, "testdata/secret-updates", client{own, t, place}, client{other, t, place})
				if cmd := leak.Load(); cmd != nil || seen.Load() == 0 {
					t.Errorf("of %d commands, this one was in the clear: %v", seen.Load(), cmd)
				}
			})
		}
	}
}
