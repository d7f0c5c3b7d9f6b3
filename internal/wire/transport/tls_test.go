package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

// serveTLS borrows httptest's certificate.
func serveTLS(t testing.TB, handler http.HandlerFunc) (addr string, client *tls.Config) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Listener = ListenTLS(server.Listener, func() *tls.Config {
		return &tls.Config{Certificates: lender.TLS.Certificates, ClientAuth: tls.RequestClientCert}
	})
	server.Start()
	t.Cleanup(server.Close)
	client = lender.Client().Transport.(*http.Transport).TLSClientConfig
	client.ServerName = "127.0.0.1"
	return server.Listener.Addr().String(), client
}

func overTLS(t testing.TB) (client, server *Conn) { return overTLSOn(t, new(net.Dialer).DialContext) }

func overTLSOn(t testing.TB, network Network) (client, server *Conn) {
	accepted := make(chan *Conn, 1)
	addr, config := serveTLS(t, func(w http.ResponseWriter, r *http.Request) {
		c, _ := Accept(w, r)
		accepted <- c
	})
	client, err := network.TLS(func(string) *tls.Config { return config }).Dial(t.Context(), addr, "/", nil)
	wantErr(t, err, nil)
	return closeLater(t, client, <-accepted)
}

// spy counts the large writes to a socket, and notices a secret in them.
type spy struct {
	net.Conn
	secret       []byte
	writes, seen atomic.Int32
}

func (s *spy) Write(buf []byte) (int, error) {
	if len(buf) > 4<<10 {
		s.writes.Add(1)
	}
	if bytes.Contains(buf, s.secret) {
		s.seen.Add(1)
	}
	return s.Conn.Write(buf)
}

func TestABatchIsEncryptedAndLeavesInOneWrite(t *testing.T) {
	s := &spy{secret: []byte("card 4111")}
	client, server := overTLSOn(t, func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
		s.Conn, err = new(net.Dialer).DialContext(ctx, network, addr)
		return s, err
	})
	batch := slices.Repeat([]Message{blob(s.secret)}, 10_000)
	wantErr(t, client.SendNow(batch...), nil)
	receiveN(t, server, len(batch))
	if s.writes.Load() != 1 || s.seen.Load() != 0 {
		t.Errorf("%d writes, and the secret was in %d", s.writes.Load(), s.seen.Load())
	}
}

func TestAHandshakeHasABound(t *testing.T) {
	// A server that closed with the body unread would reset the connection, which looks like a refusal.
	addr, config := serveTLS(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	own := lender.TLS.Certificates[0]
	for copies, served := range map[int]bool{3: true, 2 * maxHandshakeBytes / len(own.Certificate[0]): false} {
		config := config.Clone()
		config.Certificates = []tls.Certificate{{Certificate: slices.Repeat(own.Certificate, copies), PrivateKey: own.PrivateKey}}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		response, err := client.Post("https://"+addr, "", bytes.NewReader(make([]byte, 2*maxHandshakeBytes)))
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != served {
			t.Errorf("with a chain of %d: %v", copies, err)
		}
	}
}
