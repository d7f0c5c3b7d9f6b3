package member

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestAProcessLosesItsLinksOnceAnotherAnswersAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var atAddress atomic.Pointer[string]
		all := &processes{life: t.Context(), byNode: map[uint32]map[string]*process{}, livesOn: func(uint32) {}}
		all.whoIsAt = func(context.Context, uint32) (string, error) {
			if name := atAddress.Load(); name != nil {
				return *name, nil
			}
			return "", errors.New("nobody answers")
		}
		t.Cleanup(all.wait)
		dial := func(name string) *transport.Conn {
			p, ok := all.admit(3, name, true)
			if !ok {
				return nil
			}
			conn, _ := transport.Pipe()
			all.own(3, p, conn)
			return conn
		}
		old := dial("old")
		if old == nil || !all.mayBeReplaced(3) {
			t.Fatal("while nobody answers, a dialer must be let in and doubted")
		}
		atAddress.Store(new("new"))
		successor := dial("new")
		time.Sleep(2 * drainTime)
		if !old.Ended() || dial("old") != nil || successor.Ended() || all.mayBeReplaced(3) {
			t.Fatal("the old process has not made way")
		}
		atAddress.Store(new("old"))
		time.Sleep(2 * drainTime)
		back := dial("old")
		time.Sleep(2 * drainTime)
		if back == nil || !successor.Ended() {
			t.Fatal("the address leads to the old process again, which has not got its place back")
		}
	})
}

func TestAReplacedProcessIsReportedOnlyIfItLivesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var atAddress atomic.Pointer[string]
		var reports atomic.Int32
		all := &processes{life: t.Context(), byNode: map[uint32]map[string]*process{}, livesOn: func(uint32) { reports.Add(1) }}
		all.whoIsAt = func(context.Context, uint32) (string, error) { return *atAddress.Load(), nil }
		t.Cleanup(all.wait)
		for _, name := range []string{"before the power cut", "after it"} {
			atAddress.Store(&name)
			p, _ := all.admit(3, name, true)
			conn, _ := transport.Pipe()
			all.own(3, p, conn)
			time.Sleep(2 * drainTime)
		}
		all.admit(3, "before the power cut", true) // This dial has been on its way.
		if time.Sleep(2 * drainTime); reports.Load() != 0 {
			t.Fatal("a process that has died is reported")
		}
		for range 3 {
			all.admit(3, "before the power cut", true)
		}
		if reports.Load() != 1 {
			t.Fatalf("one that goes on dialing is reported %d times", reports.Load())
		}
	})
}

func TestOnlyTheNodeThatIsMeantAnswersAPing(t *testing.T) {
	var answering atomic.Pointer[Member]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m := answering.Load(); m != nil && !m.AnswerPing(w, r) {
			w.WriteHeader(http.StatusMisdirectedRequest)
		}
	}))
	defer server.Close()
	member := func(cluster string, id uint32) *Member {
		m := &Member{ID: id, process: "a process"}
		m.detours = detour.New(t.Context(), detour.Config{Ping: m.ping, Helpers: m.helpers, Logger: slog.New(slog.DiscardHandler)})
		t.Cleanup(m.detours.Wait)
		m.layout.Store(&api.Layout{ClusterId: cluster, Format: format.Newest, Nodes: []*api.Node{{Id: 1, Addr: server.Listener.Addr().String()}}})
		return m
	}
	for who, m := range map[string]*Member{"itself": member("a", 1), "a peer": member("a", 3), "another cluster": member("b", 1), "any server": nil} {
		answering.Store(m)
		if _, err := member("a", 2).whoIsAt(t.Context(), 1); (err == nil) != (who == "itself") {
			t.Errorf("with %s at the address, the ping gave %v", who, err)
		}
	}
}

func TestNodesThatShareNoGroupStillHaveHelpers(t *testing.T) {
	m := &Member{ID: 1, detours: detour.New(t.Context(), detour.Config{})}
	m.layout.Store(&api.Layout{
		Nodes:      []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}},
		Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1}}, {Id: 2, Nodes: []uint32{2}}},
	})
	if helpers := m.helpers(2); len(helpers) != 1 || helpers[0] != 3 {
		t.Fatalf("the helpers are %v", helpers)
	}
}

func TestAProcessIsKnownToHaveASuccessorThoughThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var atAddress string
		all := processes{life: t.Context(), byNode: map[uint32]map[string]*process{}, whoIsAt: func(context.Context, uint32) (string, error) {
			if atAddress == "" {
				return "", context.DeadlineExceeded
			}
			return atAddress, nil
		}}
		for _, step := range []struct {
			at, caller string
			succeeded  bool
		}{
			{"old", "old", false}, {"new", "new", false}, {"", "old", true}, {"", "new", false},
			{"", "restarted behind a firewall", false}, {"old", "old", false}, {"", "new", true},
		} {
			all.calling.Wait()
			atAddress = step.at
			all.meet(3, step.caller)
			all.calling.Wait()
			if _, succeeded := all.standing(3, step.caller); succeeded != step.succeeded {
				t.Fatalf("%+v: got %v", step, succeeded)
			}
		}
	})
}
