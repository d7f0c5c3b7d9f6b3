package backup_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestABackupPassesOverANodeWhoseCertificateIsNotTrusted(t *testing.T) {
	t.Parallel()
	stranger, s := start(t, nodetest.Options{Secure: true}).Addrs[0], start(t, nodetest.Options{Secure: true})
	job := s.job(newFolder(t))
	job.Addrs = []string{stranger, "127.0.0.1:1"}
	if _, err := job.Take(t.Context(), unpaced); driver.Refusal(err).GetCode() != api.Code_CODE_UNAUTHENTICATED {
		t.Fatalf("beside a node that is down, it gave %v", err)
	}
	job.Addrs = []string{stranger, s.Addrs[0]}
	s.check(errorOf(job.Take(t.Context(), unpaced)))
}
