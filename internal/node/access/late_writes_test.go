package access_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/thin"
	"keelson.dev/keelson/internal/wire/transport"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestARevokedTokensWriteIsDroppedByANodeThatHearsLate(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(cluster, trust.Client, string, *api.Put) (await func()){"gRPC": putByGRPC, "a thin link": putByThinLink} {
		t.Run(name, func(t *testing.T) {
			var m moat
			c := start(t, nodetest.Options{Nodes: 3, Partitions: 1, Configure: m.configure})
			far := c.AddNode()
			thief := c.token("stolen", api.Right_RIGHT_WRITE)
			c.awaitAccepted(thief, far)
			keys := apiconnect.NewKeysClient(c.Client.At(c.Addrs[far]))
			value := func() string {
				got, err := keys.Get(c.ctx, &api.Get{Key: "key"})
				c.must(err)
				return string(got.Value)
			}
			send(c, thief, c.Addrs[far], &api.Put{Key: "key", Value: []byte("early")})()
			c.want("the key before the revocation", value(), "early")

			m.stop(true, true)
			c.want("who did not confirm", strings.Join(c.revoke("stolen"), " "), c.Addrs[far])
			await := send(c, thief, c.Addrs[far], &api.Put{Key: "key", Value: []byte("late")})
			time.Sleep(300 * time.Millisecond) // If the write has not reached the gateway by then, the test only shows less.
			m.stop(false, false)
			await()
			c.must(errorOf(keys.Put(c.ctx, &api.Put{Key: "behind it"})))
			c.want("the key", value(), "early")
		})
	}
}

func putByGRPC(c cluster, holder trust.Client, addr string, put *api.Put) (await func()) {
	authority, err := os.ReadFile(filepath.Join(c.CertsDir, trust.CAFile))
	c.must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	http2 := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "node4"}}
	ctx, call := connect.NewClientContext(c.ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+holder.Token)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer http2.CloseIdleConnections()
		_, _ = apiconnect.NewKeysClient(&http.Client{Transport: http2}, "https://"+addr, connect.WithGRPC()).Put(ctx, put) // The key tells.
	}()
	return func() { <-ended }
}

func putByThinLink(c cluster, holder trust.Client, addr string, put *api.Put) (await func()) {
	session := make([]byte, api.SessionBytes)
	copy(session, put.Value)
	answer := c.sendByThinLink(holder, addr, &api.ThinRequest{
		Id:   &api.RequestId{Session: session, Number: 1, FirstSentMs: time.Now().UnixMilli()},
		Kind: &api.ThinRequest_Command{Command: &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}}}},
	})
	return func() { answer() }
}

func (c cluster) sendByThinLink(holder trust.Client, addr string, wish *api.ThinRequest) (await func() *api.Reply) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, trust.URL(addr)+thin.Path, nil)
	c.must(err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {transport.Protocol}}
	response, err := holder.HTTP(0).Do(request)
	c.must(err)
	c.t.Cleanup(func() { response.Body.Close() })
	c.want("the link's status", response.StatusCode, http.StatusSwitchingProtocols)
	link := response.Body.(io.ReadWriter)
	wish.Tag, wish.TimeoutMs = 1, 30_000
	frame := api.Encode(wish)
	c.must(errorOf(link.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))))
	return func() *api.Reply {
		var size uint32
		answer := new(api.ThinResponse)
		for answer.Tag != 1 && binary.Read(link, binary.BigEndian, &size) == nil {
			frame := make([]byte, size)
			if _, err := io.ReadFull(link, frame); err == nil {
				c.must(answer.UnmarshalVT(frame))
			}
		}
		return answer.Reply
	}
}
