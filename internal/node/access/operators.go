package access

import (
	"context"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// Operators ends what an operator has open when the certificate expires. TLS looks at that only in the
// handshake, and since a certificate cannot be revoked, its age is all that bounds it. The zero value is ready.
type Operators struct {
	mu sync.Mutex
	// standings are by the time at which they end, so there is at most one for each certificate.
	standings map[int64]context.Context
}

var errCertificateExpired = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "the operator's certificate has expired: make another with `keelson certs add`")

// Until is the holder of a certificate with this expiry.
func (o *Operators) Until(expiry time.Time) (Caller, *api.Error) {
	if time.Now().After(expiry) {
		return Caller{}, errCertificateExpired
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.standings == nil {
		o.standings = map[int64]context.Context{}
	}
	s := o.standings[expiry.Unix()]
	if s == nil || s.Err() != nil { // The clock may have been set back since it expired.
		s = standingUntil(expiry, errCertificateExpired).Context
		o.standings[expiry.Unix()] = s
	}
	return Caller{Standing: s}, nil
}
