// Package trust is how processes know each other: a cluster's certificates, what their holders are,
// and the one value that says how to reach a node.
//
//	authority.go  makes certificates
//	certs.go      reads them, again and again, and sets up TLS at both ends
//	role.go       what a certificate makes its holder
//	client.go     reaches a node, with a certificate or a token; mismatch.go explains why that failed
package trust

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/base/textfile"
	"keelson.dev/keelson/internal/wire/transport"
)

// The files in the folder of a node or an operator. A Kubernetes secret has the same names.
const (
	CAFile   = "ca.crt"
	CertFile = "tls.crt"
	KeyFile  = "tls.key"
)

// Certs are the CAs that a process trusts and, unless it is only a client with a token, its own certificate.
//
// The files are read again for each handshake, which costs far more than that. So there is no timer
// and no file to watch, and it does not matter how they are replaced. They take effect together, and only
// if they are whole and fit each other. Connections that are open stay as they are.
type Certs struct {
	paths  []string
	logger *slog.Logger

	mu        sync.Mutex
	current   *contents
	host      string // that a node's certificate must name
	complaint string // the last that was logged
	revoked   []string
}

// The places of the files in Certs.paths. A client with a token has only the first.
const (
	caAt = iota
	certAt
	keyAt
)

// contents are the files at one moment.
type contents struct {
	raw [][]byte // in the order of Certs.paths
	cas *x509.CertPool
	own tls.Certificate // has no Leaf if there is none
	// expiry is the first among its own certificate and those that vouch for it.
	expiry time.Time
}

// Load reads the folder of a node or an operator. logger hears of each later change, and may be nil.
func Load(dir string, logger *slog.Logger) (*Certs, error) {
	return load(logger, filepath.Join(dir, CAFile), filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile))
}

func load(logger *slog.Logger, paths ...string) (*Certs, error) {
	c := &Certs{paths: paths, logger: cmp.Or(logger, slog.New(slog.DiscardHandler))}
	if err := c.reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// fresh gives the newest contents that were good.
func (c *Certs) fresh() *contents {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.current
	switch err := c.reload(); {
	case err == nil:
		c.complaint = ""
	case err.Error() != c.complaint:
		c.complaint = err.Error()
		c.logger.Error("the certificates on disk cannot be used, so the earlier ones still are", "error", err)
	}
	if c.current != old {
		c.logger.Info("new certificates are in use", "dir", filepath.Dir(c.paths[caAt]))
	}
	return c.current
}

func (c *Certs) reload() (err error) {
	next := &contents{raw: make([][]byte, len(c.paths))}
	for i, path := range c.paths {
		if next.raw[i], err = readPEM(path); err != nil {
			return fmt.Errorf("read certificates: %w", err)
		}
	}
	if c.current != nil && slices.EqualFunc(c.current.raw, next.raw, bytes.Equal) {
		return nil
	}
	if next.cas, err = parsePool(next.raw[caAt]); err != nil {
		return fmt.Errorf("%s: %w", c.paths[caAt], err)
	}
	if len(c.paths) > certAt {
		if err := next.parseOwn(c.current); err != nil {
			return fmt.Errorf("%s: %w", c.paths[certAt], err)
		}
	}
	if c.host != "" {
		if err := c.checkHost(next.own.Leaf); err != nil {
			return err
		}
	}
	c.current = next
	return nil
}

// parseOwn refuses a certificate that those who trust the same CAs would refuse.
func (c *contents) parseOwn(old *contents) error {
	chain, err := parsePool(c.raw[certAt])
	if err != nil {
		return err
	}
	if c.own, err = tls.X509KeyPair(c.raw[certAt], c.raw[keyAt]); err != nil {
		return fmt.Errorf("with its %s: %w", KeyFile, err)
	}
	leaf, uses := c.own.Leaf, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	switch role := roleIn(leaf); {
	case role == Stranger:
		return fmt.Errorf("its subject is %q, and must have either OU=%s or OU=%s", leaf.Subject, Node, Operator)
	case old != nil && role != roleIn(old.own.Leaf):
		return fmt.Errorf("it is for a %s, and the one in use for a %s", role, roleIn(old.own.Leaf))
	case role == Node:
		uses = append(uses, x509.ExtKeyUsageServerAuth)
	}
	if time.Now().After(leaf.NotAfter) {
		return fmt.Errorf("it expired at %s: make a new one with `keelson certs add`", leaf.NotAfter.Format(time.RFC3339))
	}
	for _, use := range uses {
		chains, err := leaf.Verify(x509.VerifyOptions{Roots: c.cas, Intermediates: chain, KeyUsages: []x509.ExtKeyUsage{use}})
		if err != nil {
			return fmt.Errorf("the %s beside it does not vouch for it: %w", CAFile, err)
		}
		c.expiry = expiryOf(chains[0])
	}
	return nil
}

const byteOrderMark = "\ufeff"

// readPEM also takes a bundle that was joined from files with byte order marks, or without a newline at their ends.
func readPEM(path string) ([]byte, error) {
	text, err := textfile.Read(path)
	text = bytes.ReplaceAll(text, []byte(byteOrderMark), nil)
	return bytes.ReplaceAll(text, []byte("----------BEGIN"), []byte("-----\n-----BEGIN")), err
}

// ReadPool reads a file of certificates, however it was saved.
func ReadPool(path string) (*x509.CertPool, error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	return parsePool(text)
}

// parsePool is strict, since a bundle that is half written would lock out the holders of the rest.
func parsePool(text []byte) (*x509.CertPool, error) {
	pool, found := x509.NewCertPool(), 0
	block, rest := pem.Decode(text)
	for ; block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("a %s in it is not a certificate: %w", block.Type, err)
		}
		pool.AddCert(cert)
		found++
	}
	if found == 0 || found != bytes.Count(text, []byte("-----BEGIN")) || bytes.HasPrefix(lastLine(rest), []byte("-")) {
		return nil, errors.New("it must hold whole certificates in PEM, at least one")
	}
	return pool, nil
}

// lastLine tells a comment after the certificates from the first dashes of another.
func lastLine(text []byte) []byte {
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

// Own is the certificate that this process shows, or nil.
func (c *Certs) Own() *x509.Certificate { return c.fresh().own.Leaf }

// Expiry is when others will cease to accept that certificate, for its own age or for that of its CA.
func (c *Certs) Expiry() time.Time { return c.fresh().expiry }

// SetRevoked lists the keys of nodes that have been removed, as KeyOf names them. It keeps the list.
func (c *Certs) SetRevoked(keys []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revoked = keys
}

// IsRevoked is never true of this process's own key, so nodes that share one cannot be locked out of each other.
func (c *Certs) IsRevoked(key string) bool {
	c.mu.Lock()
	listed := slices.Contains(c.revoked, key)
	c.mu.Unlock()
	return listed && key != KeyOf(c.Own())
}

// CheckNode says why these cannot be the certificates of the node at addr, if they cannot. Later ones are held to that too.
func (c *Certs) CheckNode(addr string) error {
	leaf := c.Own()
	if role := roleIn(leaf); role != Node {
		return fmt.Errorf("%s is for a %s: give the node a folder of its own from `keelson certs add`", c.paths[certAt], role)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.host, _, _ = net.SplitHostPort(addr)
	return c.checkHost(leaf)
}

func (c *Certs) checkHost(leaf *x509.Certificate) error {
	if err := leaf.VerifyHostname(c.host); err != nil {
		return fmt.Errorf("%s does not name the address that the node advertises: %w", c.paths[certAt], err)
	}
	return nil
}

// Listen makes a node's port speak TLS. Anybody may connect, but a certificate that is shown must be good.
func (c *Certs) Listen(inner net.Listener) net.Listener {
	return transport.ListenTLS(inner, func() *tls.Config {
		now, config := c.fresh(), baseConfig()
		config.Certificates, config.NextProtos = []tls.Certificate{now.own}, []string{"h2", "http/1.1"}
		config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, now.cas
		return config
	})
}

func (c *Certs) dialing(host string) *tls.Config {
	now, config := c.fresh(), baseConfig()
	config.ServerName, config.RootCAs = host, now.cas
	// Otherwise a certificate from a CA that the node does not trust would be left out without a word.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &now.own, nil }
	if now.own.Leaf != nil && roleIn(now.own.Leaf) == Node {
		config.VerifyConnection = c.mustBeNode
	}
	return config
}

// mustBeNode is for a node that dials. It believes the layouts and entries that it is answered with, so
// it is not enough that the CA has given the other end some certificate for that host.
func (c *Certs) mustBeNode(state tls.ConnectionState) error {
	if leaf := state.PeerCertificates[0]; roleIn(leaf) != Node {
		return mismatch("the certificate of %q is not a node's: it must have OU=%s", leaf.Subject, Node)
	} else if c.IsRevoked(KeyOf(leaf)) {
		return mismatch("the certificate of %q was revoked with the removal of its node: make another with `keelson certs add`", leaf.Subject)
	}
	return nil
}

// baseConfig resumes no sessions, so that each connection is judged by the files as they are.
func baseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}
