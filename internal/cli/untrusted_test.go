package cli

import (
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestANodeWhoseCertificateIsNotTrustedIsPassedOver(t *testing.T) {
	t.Parallel()
	stranger, c := nodetest.Start(t, nodetest.Options{Secure: true}).Addrs[0], nodetest.Start(t, nodetest.Options{Secure: true})
	token := c.Token(&api.CreateToken{Name: "admin", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces}).Token
	s := &session{globals: &globals{addr: stranger, token: token, ca: filepath.Join(c.CertsDir, trust.CAFile), timeout: time.Minute}, ctx: t.Context()}
	if _, err := s.fetchStatus(); driver.Refusal(err).GetCode() != api.Code_CODE_UNAUTHENTICATED {
		t.Fatalf("that node alone gave %v", err)
	}
	s.addr += "," + c.Addrs[0]
	if _, err := s.fetchStatus(); err != nil {
		t.Fatal(err)
	}
}
