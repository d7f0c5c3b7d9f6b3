package trust

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"keelson.dev/keelson/api"
)

// Role is what a certificate makes its holder. It is written in the subject, as its one organizational unit.
type Role string

const (
	// Stranger has shown no certificate that means anything, and may still have a token.
	Stranger Role = ""
	// Operator may do whatever an admin's token allows in any namespace, but is no peer.
	Operator Role = "keelson-operator"
	// Node is a peer.
	Node Role = "keelson-node"
)

// RoleOf is the role that a request's sender proved in its handshake. Without TLS, all are strangers.
func RoleOf(r *http.Request) Role {
	if r.TLS == nil || len(r.TLS.VerifiedChains) == 0 {
		return Stranger
	}
	return roleIn(r.TLS.VerifiedChains[0][0])
}

// KeyOf names a certificate's public key.
func KeyOf(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:16])
}

// NameOf is the common name of a sender who is no Stranger, or its KeyOf if that name is missing or longer than X.509 allows.
func NameOf(r *http.Request) string {
	cert := r.TLS.VerifiedChains[0][0]
	if name := cert.Subject.CommonName; name != "" && len(name) <= api.MaxTokenNameBytes && utf8.ValidString(name) {
		return name
	}
	return KeyOf(cert)
}

// ExpiryOf is when the certificate of a sender who is no Stranger ceases to be good.
func ExpiryOf(r *http.Request) time.Time { return expiryOf(r.TLS.VerifiedChains[0]) }

func expiryOf(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func roleIn(cert *x509.Certificate) Role {
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 && (Role(units[0]) == Node || Role(units[0]) == Operator) {
		return Role(units[0])
	}
	return Stranger
}
