package access

import (
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// Operators ends what an operator has open when the certificate expires or its name is revoked.
// TLS looks at a certificate only in the handshake. The zero value is ready.
type Operators struct {
	mu      sync.Mutex
	revoked []string
	// standings has at most one for each certificate that the CA has made.
	standings map[certificate]standing
}

type certificate struct {
	name   string
	expiry int64
}

var (
	errCertificateExpired = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "the operator's certificate has expired: make another with `keelson certs add`")
	errOperatorRevoked    = api.Errorf(api.Code_CODE_UNAUTHENTICATED,
		"this operator has been revoked: make a certificate with another name, with `keelson certs add --operator NAME`")
)

// Holder is the holder of a certificate with this name and expiry.
func (o *Operators) Holder(name string, expiry time.Time) (Caller, *api.Error) {
	if time.Now().After(expiry) {
		return Caller{}, errCertificateExpired
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.Contains(o.revoked, name) {
		return Caller{}, errOperatorRevoked
	}
	if o.standings == nil {
		o.standings = map[certificate]standing{}
	}
	c := certificate{name, expiry.Unix()}
	s, ok := o.standings[c]
	if !ok || s.Err() != nil { // The clock may have been set back since it expired.
		s = standingUntil(expiry, errCertificateExpired)
		o.standings[c] = s
	}
	return Caller{Operator: name, Standing: s.Context}, nil
}

// SetRevoked keeps the list. When it returns, the Standing of each operator in it has ended.
func (o *Operators) SetRevoked(names []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.revoked = names
	for c, s := range o.standings {
		if slices.Contains(names, c.name) {
			s.end(errOperatorRevoked)
			delete(o.standings, c)
		}
	}
}
