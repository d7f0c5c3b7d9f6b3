package trust

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

// Client says how to reach a node. The zero value speaks plainly and shows nothing, as `keelson dev` expects.
//
// A failure that trying again cannot mend, such as the wrong CA, is a Mismatch, and has an *api.Error.
type Client struct {
	// Certs turn TLS on.
	Certs *Certs
	// Token goes with every request. Without TLS, it never leaves the machine.
	Token string
	// Network is under the encryption. Nil means TCP.
	Network transport.Network
}

// NewClient takes what a user gives, and the environment's word for what that leaves open. An operator's
// folder has its own CA file. With a token, only that is used, so that the token alone says what is allowed.
func NewClient(token, caFile, certsDir string) (c Client, err error) {
	if certsDir == "" {
		token = cmp.Or(token, os.Getenv("KEELSON_TOKEN"))
	}
	if caFile == "" && certsDir == "" {
		caFile, certsDir = os.Getenv("KEELSON_CA"), os.Getenv("KEELSON_CERTS")
	}
	if c.Token = strings.TrimSpace(token); strings.ContainsFunc(c.Token, unicode.IsControl) {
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
		dial = new(net.Dialer).DialContext
	}
	if c.Certs != nil {
		return dial.TLS(c.Certs.dialing)(ctx, network, addr)
	}
	socket, err := dial(ctx, network, addr)
	if err == nil && c.Token != "" && !IsLoopback(socket.RemoteAddr()) {
		_ = socket.Close()
		return nil, mismatch("the token was not sent to %s, since others could read it without TLS: %s", addr, giveCA)
	}
	return socket, err
}

// IsLoopback tells whether an address is out of other machines' reach.
func IsLoopback(addr net.Addr) bool {
	tcp, ok := addr.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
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
	return &http.Client{Transport: signer{&http.Transport{DialContext: c.DialContext, DisableKeepAlives: idle == 0, MaxIdleConnsPerHost: idle}, c}}
}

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

const (
	// wantsTLS is what net/http answers to a plain request on a port with TLS.
	wantsTLS = "Client sent an HTTP request to an HTTPS server."
	giveCA   = "give the cluster's " + CAFile + " (--ca, $KEELSON_CA) or a folder of certificates (--certs, $KEELSON_CERTS)"
)

// explain tells the failures of trust from those of the network.
func explain(addr string, err error) error {
	if refusal, ok := errors.AsType[*transport.Refusal](err); ok && refusal.Message == wantsTLS {
		return mismatch("%s needs TLS: %s", addr, giveCA)
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(header.RecordHeader[:]) == "HTTP/" {
		return mismatch("%s does not speak TLS: start it with --certs, or do without --ca and --certs ($KEELSON_CA, $KEELSON_CERTS)", addr)
	}
	if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return mismatch("the certificate of %s is not to be trusted: %s", addr, advise(failure))
	}
	// TLS has no type of its own for a peer's alert.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && strings.Contains(alert.Error(), "certificate") {
		return mismatch("%s has refused our certificate (%v): it must be in date, and from a CA in that node's %s", addr, alert.Err, CAFile)
	}
	return err
}

func advise(failure *tls.CertificateVerificationError) string {
	leaf := failure.UnverifiedCertificates[0]
	if _, ok := errors.AsType[x509.UnknownAuthorityError](failure.Err); ok {
		return fmt.Sprintf("it is from %q, which is not among our CAs: use the %s of that cluster", leaf.Issuer.CommonName, CAFile)
	}
	if _, ok := errors.AsType[x509.HostnameError](failure.Err); ok {
		return fmt.Sprintf("%v: call the node by one of those names, or give it another certificate with `keelson certs add`", failure.Err)
	}
	return fmt.Sprintf("%v: check the clocks, or give the node another with `keelson certs add`", failure.Err)
}

// Mismatch is a failure that lasts until somebody changes certificates or settings, at either end.
type Mismatch struct{ refusal *api.Error }

func (m Mismatch) Error() string { return m.refusal.Error() }
func (m Mismatch) Unwrap() error { return m.refusal }

func mismatch(format string, args ...any) error {
	return Mismatch{api.Errorf(api.Code_CODE_UNAUTHENTICATED, format, args...)}
}
