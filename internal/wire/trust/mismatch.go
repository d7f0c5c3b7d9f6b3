package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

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
