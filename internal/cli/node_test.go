package cli

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestANodeThatListensEverywhereGoesByItsCertificate(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	authority, err := trust.NewAuthority(t.TempDir())
	check(err)
	dir, err := authority.Issue(trust.Holder{Role: trust.Node, Names: []string{"db1", "10.0.0.1"}}, time.Hour)
	check(err)
	cfg := node.Config{Dir: "data"}
	cfg.Certs, err = trust.Load(dir, slog.Default())
	check(err)
	listener, err := listenFor(&cfg, "0.0.0.0:0")
	check(err)
	defer listener.Close()
	if want := fmt.Sprint("db1:", listener.Addr().(*net.TCPAddr).Port); cfg.Advertise != want {
		t.Errorf("it advertises %s, and not %s", cfg.Advertise, want)
	}
	cfg.Advertise, cfg.Certs.Own().Subject.CommonName = "", ""
	if _, err := listenFor(&cfg, "0.0.0.0:0"); err == nil || !strings.Contains(err.Error(), "give --advertise") {
		t.Errorf("without a common name: %v", err)
	}
}
