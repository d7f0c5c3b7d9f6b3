package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const (
	// CAKeyFile lies beside the CAFile in an authority's folder, and no node needs it.
	CAKeyFile = "ca.key"
	// DefaultLifetime is that of a node's or an operator's certificate.
	DefaultLifetime = 2 * 365 * 24 * time.Hour

	caLifetime = 5 * DefaultLifetime
	// backdating allows for clocks that are behind the maker's.
	backdating = time.Hour
)

// Authority is a folder with a CA, in which it makes a folder for each holder. It overwrites nothing.
// Its CAFile starts with its own certificate. Others may follow, and holders then trust them too.
type Authority struct {
	dir    string
	bundle []byte
	ca     tls.Certificate
}

// NewAuthority makes a CA in dir.
func NewAuthority(dir string) (*Authority, error) {
	template := &x509.Certificate{
		// No two have the same name, so that an error can tell them apart.
		Subject:   pkix.Name{CommonName: "Keelson CA " + rand.Text()[:8]},
		NotBefore: time.Now().Add(-backdating), NotAfter: time.Now().Add(caLifetime),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	cert, key, err := certify(template, nil)
	if err != nil {
		return nil, err
	}
	if err := create(dir, file{CAKeyFile, key, 0o600}, file{CAFile, cert, 0o644}); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority reads a folder that NewAuthority has made.
func OpenAuthority(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	if err := a.read(); err != nil {
		return nil, fmt.Errorf("%s is not a folder that `keelson certs init` has made: %w", dir, err)
	}
	return a, nil
}

func (a *Authority) read() (err error) {
	if a.bundle, err = readPEM(filepath.Join(a.dir, CAFile)); err != nil {
		return err
	}
	key, err := readPEM(filepath.Join(a.dir, CAKeyFile))
	if err == nil {
		a.ca, err = tls.X509KeyPair(a.bundle, key)
	}
	return err
}

// Holder is whom a certificate is for.
type Holder struct {
	Role Role
	// Names has an operator's name, or a node's hosts. The first also names the folder.
	Names []string
}

var hostName = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}$`)

// Check refuses names that cannot go into a certificate.
func (h Holder) Check() error {
	for _, name := range h.Names {
		if net.ParseIP(name) == nil && !hostName.MatchString(name) {
			return fmt.Errorf("%q must be a name such as db1.example.com, or an IP address, without a port", name)
		}
	}
	return nil
}

// Issue makes a holder's folder, and returns its path. A node may also be called on its own machine's loopback.
func (a *Authority) Issue(h Holder, lifetime time.Duration) (dir string, err error) {
	if err := h.Check(); err != nil {
		return "", err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: h.Names[0], OrganizationalUnit: []string{string(h.Role)}},
		NotBefore: time.Now().Add(-backdating), NotAfter: time.Now().Add(lifetime),
		BasicConstraintsValid: true, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if end := a.ca.Leaf.NotAfter; template.NotAfter.After(end) {
		return "", fmt.Errorf("the certificate would outlive its CA, which ends on %s: give it less time, or make a new CA", end.Format(time.DateOnly))
	}
	if h.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		for _, name := range slices.Concat(h.Names, []string{"localhost", "127.0.0.1", "::1"}) {
			if ip := net.ParseIP(name); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, name)
			}
		}
	}
	cert, key, err := certify(template, &a.ca)
	if err != nil {
		return "", err
	}
	dir = filepath.Join(a.dir, h.Names[0])
	return dir, create(dir, file{KeyFile, key, 0o600}, file{CertFile, cert, 0o644}, file{CAFile, a.bundle, 0o644})
}

// certify makes a key and its certificate, in PEM. Without a signer, the certificate signs itself.
func certify(template *x509.Certificate, signer *tls.Certificate) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // browsers take no Ed25519
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	if cert, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, &private.PublicKey, signer.PrivateKey); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

// create writes none of the files if one of them exists.
func create(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if _, err := os.Lstat(filepath.Join(dir, f.name)); err == nil {
			return fmt.Errorf("%s exists, and is never overwritten: move it away, or choose another name", filepath.Join(dir, f.name))
		}
	}
	for _, f := range files {
		out, err := os.OpenFile(filepath.Join(dir, f.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, f.mode)
		if err != nil {
			return err
		}
		_, err = out.Write(f.data)
		if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
			return err
		}
	}
	return nil
}
