package driver_test

import (
	"context"
	"log"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
	"keelson.dev/keelson/internal/wire/trust"
)

type warnings struct{ atomic.Int64 }

func (w *warnings) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "If yours has been restored") {
		w.Add(1)
	}
	return len(line), nil
}

// It is not parallel, since it takes the process's log.
func TestItWarnsWhenOnlyAnotherClusterAnswers(t *testing.T) {
	defer log.SetOutput(os.Stderr)
	for _, secure := range []bool{false, true} {
		heard := new(warnings)
		log.SetOutput(heard)
		ours, theirs := nodetest.Start(t, nodetest.Options{Secure: secure}), nodetest.Start(t, nodetest.Options{Secure: secure})
		clients := []trust.Client{ours.Client, theirs.Client}
		if secure { // A node that is sent a token refuses before it greets.
			wish := &api.CreateToken{Name: "reader", Right: api.Right_RIGHT_READ, Namespace: "*"}
			clients = []trust.Client{ours.Token(wish), theirs.Token(wish)}
		}
		var dials atomic.Int64
		d, err := driver.Connect(t.Context(), driver.Options{Addrs: ours.Addrs, Dial: func(ctx context.Context, addr string) (*transport.Conn, error) {
			if dials.Load() == 0 {
				return clients[0].Dial(ctx, addr, api.CallsPath, http.Header{})
			}
			dials.Add(1)
			return clients[1].Dial(ctx, theirs.Addrs[0], api.CallsPath, http.Header{api.ClusterHeader: {ours.Layout.ClusterId}})
		}})
		if err != nil {
			t.Fatal(err)
		}
		dials.Store(1)
		ours.Stop(0)
		theirs.Await("some rounds", func() bool { return dials.Load() > 5 && heard.Load() > 0 })
		if _ = d.Close(); heard.Load() != 1 {
			t.Errorf("there were %d warnings", heard.Load())
		}
	}
}
