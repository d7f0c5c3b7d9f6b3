package trust

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// Client says how to reach a node. The zero value speaks plainly and shows nothing, as `keelson dev` expects.
//
// A failure that trying again cannot mend, such as the wrong CA, is a Mismatch, and has an *api.Error.
type Client struct {
	// Certs turn TLS on.
	Certs *Certs
	// Anonymous keeps the certificate in Certs from being shown. The node is checked as ever.
	Anonymous bool
	// Token goes with every request. Without TLS, it never leaves the machine.
	Token string
	// Network is under the encryption. Nil means TCP.
	Network transport.Network
}

// NewClient takes what a user gives, and fills in the rest from the environment. Given both a token and an
// operator's folder, it uses only the folder's CA file, so that the token alone says what is allowed.
func NewClient(token, caFile, certsDir string) (c Client, err error) {
	if certsDir == "" {
		token = cmp.Or(token, os.Getenv("KEELSON_TOKEN"))
	}
	if caFile == "" && certsDir == "" {
		caFile, certsDir = os.Getenv("KEELSON_CA"), os.Getenv("KEELSON_CERTS")
	}
	c.Token = strings.TrimSpace(strings.TrimPrefix(token, byteOrderMark)) // It often comes from a file.
	if strings.ContainsFunc(c.Token, unicode.IsControl) {
		return c, api.Errorf(api.Code_CODE_INVALID, "the token must be one line")
	}
	switch {
	case certsDir != "" && c.Token == "":
		c.Certs, err = Load(certsDir, nil)
	case caFile != "" || certsDir != "":
		c.Certs, err = load(nil, cmp.Or(caFile, filepath.Join(certsDir, CAFile)))
	}
	if err != nil {
		return c, api.Errorf(api.Code_CODE_INVALID, "%v", err)
	}
	return c, nil
}

// Dial opens a batched connection, as transport.Dial does.
func (c Client) Dial(ctx context.Context, addr, path string, header http.Header) (*transport.Conn, error) {
	conn, err := transport.Network(c.DialContext).Dial(ctx, addr, path, c.sign(header))
	if err != nil {
		return nil, explain(addr, err)
	}
	return conn, nil
}

// DialContext opens a socket, and does the handshake if there is one.
func (c Client) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	dial := c.Network
	if dial == nil {
		dial = transport.System
	}
	if c.Certs != nil {
		return dial.TLS(c.dialing)(ctx, network, addr)
	}
	ctx, cancel := context.WithTimeout(ctx, plainDialTime)
	defer cancel()
	socket, err := dial(ctx, network, addr)
	if err == nil && c.Token != "" && !IsLoopback(socket.RemoteAddr()) {
		_ = socket.Close()
		return nil, mismatch("the token was not sent to %s, since others could read it without TLS: %s", addr, giveCA)
	}
	return socket, err
}

// plainDialTime ends a dial that has outlived its request.
const plainDialTime = 10 * time.Second

// IsLoopback tells whether an address is out of other machines' reach.
func IsLoopback(addr net.Addr) bool {
	tcp, ok := addr.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
}

func (c Client) dialing(host string) *tls.Config {
	config := c.Certs.dialing(host)
	if c.Anonymous {
		config.GetClientCertificate = nil
	}
	return config
}

func (c Client) sign(header http.Header) http.Header {
	if c.Token == "" {
		return header
	}
	signed := http.Header{"Authorization": {"Bearer " + c.Token}}
	maps.Copy(signed, header)
	return signed
}

// URL is that of a node, for a Client's HTTP. The scheme is the same with TLS, which is the dialer's business.
func URL(addr string) string { return "http://" + addr }

// At gives the arguments for a generated client, as in apiconnect.NewClusterClient(c.At(addr)).
func (c Client) At(addr string) (*http.Client, string) { return c.HTTP(0), URL(addr) }

// HTTP keeps that many idle connections to each node. With none, it needs no closing.
func (c Client) HTTP(idle int) *http.Client {
	plain := &http.Transport{DialContext: c.DialContext, DisableKeepAlives: idle == 0, MaxIdleConnsPerHost: idle}
	return &http.Client{Transport: signer{plain, c}}
}

// signer adds the token to each request, and explains failures.
type signer struct {
	*http.Transport
	client Client
}

func (s signer) RoundTrip(r *http.Request) (*http.Response, error) {
	signed := *r
	signed.Header = s.client.sign(r.Header)
	response, err := s.Transport.RoundTrip(&signed)
	if err == nil && response.StatusCode == http.StatusBadRequest && !response.ProtoAtLeast(1, 1) {
		_ = response.Body.Close() // A node uses HTTP/1.0 for nothing else.
		err = &transport.Refusal{Status: response.StatusCode, Message: wantsTLS}
	}
	if err != nil {
		return nil, explain(r.URL.Host, err)
	}
	return response, nil
}
