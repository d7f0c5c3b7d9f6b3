package member

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/trust"
)

// A leader checks the certificate of the follower that it calls, so only a stranger gets through to one that has expired.
func TestANodeWhoseCertificateHasExpiredBelievesNoCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, believesNoCall)
}

func believesNoCall(t *testing.T) {
	authority, err := trust.NewAuthority(t.TempDir() + "/certs")
	if err != nil {
		t.Fatal(err)
	}
	dir, err := authority.Issue(trust.Holder{Role: trust.Node, Names: []string{"db2"}}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	m := &Member{ID: 2}
	if m.cfg.Peers.Certs, err = trust.Load(dir, nil); err != nil {
		t.Fatal(err)
	}
	m.layout.Store(&api.Layout{Nodes: []*api.Node{{Id: 1, Addr: "db1:7420"}}})
	believes := func() bool {
		m.reach.callers = nil
		m.NoteCall(&http.Request{Header: http.Header{leaderHeader: {"1"}}})
		return len(m.reach.callers) > 0
	}
	if !believes() {
		t.Error("a call was ignored while the certificate was good")
	}
	time.Sleep(time.Until(m.cfg.Peers.Certs.Expiry()) + time.Millisecond)
	if believes() {
		t.Error("a call was believed after the certificate had expired")
	}
}
