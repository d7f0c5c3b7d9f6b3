package console_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestUsersDataIsOnlyEverText(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	const markup = `"'><img class=planted src=//example.com/x onerror=alert(1)><script>alert(2)</script> javascript:x&ns=y#/z?%`
	// The last character would make all that follows it read backward.
	const hostile, shown = markup + "\u202e", markup + `\u202e`
	values, events, flow := keelson.NewKeys[[]byte](""), keelson.NewStreams[string](""), keelson.NewWorkflow[string, string](hostile)
	s.work(func(w *keelson.Worker) {
		flow.Handle(w, func(run *keelson.Run, input string) (string, error) {
			_, _ = keelson.Commit(run, hostile, func(tx *keelson.Tx) (string, error) {
				return hostile, errors.Join(values.PutTx(tx, hostile, []byte(hostile)), errorOf(events.AppendTx(tx, hostile, hostile)))
			})
			return keelson.Call(run, hostile+"!", func(context.Context, string) (string, error) { return "", errors.New(hostile) },
				keelson.StepOptions{FirstDelay: time.Hour, MaxDelay: time.Hour})
		})
	})
	s.check(errorOf(flow.Start(t.Context(), s.client, hostile, hostile, keelson.StartOptions{})))
	s.kill(hostile, []byte(hostile), hostile)
	streams := apiconnect.NewStreamsClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	must(streams.SyncGroup(t.Context(), &api.SyncGroup{Group: hostile, Member: hostile, AddStreams: []string{hostile}}))(t)

	inert := func(texts ...string) {
		t.Helper()
		s.see(texts...)
		if found := eval[string](s.browser, `() => document.querySelector("body .planted, body script, a:not([href^='#/'])")?.outerHTML ?? ""`); found != "" {
			t.Fatalf("the page has %s", found)
		}
	}
	s.open("run", "name", hostile)
	inert("has failed once with "+shown, "put "+shown, "append "+shown)
	// Each list must also lead to its item, whatever the name has in it.
	for list, item := range map[string]string{
		"runs": "Timeline", "queues": "1 " + shown, "streams": "Records 1", "groups": "Lag 1", "keys": "Value " + shown,
	} {
		s.open(list)
		inert(shown)
		s.open(list, "id", hostile, "prefix", hostile)
		s.press(shown)
		inert(item)
	}
	s.open(markup)
	inert("No such page")
}

// Should a bug ever make markup of data, the browser must still refuse to run it.
func TestThePolicyLetsNothingInOrOut(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{})
	client, site := cluster.Client.At(cluster.Addrs[0])
	response := must(client.Get(site))(t)
	defer response.Body.Close()
	policy := response.Header.Get("Content-Security-Policy")
	for _, rule := range []string{"default-src 'none';", "script-src 'self';", "connect-src 'self';", "frame-ancestors 'none';", "trusted-types 'none'"} {
		if !strings.Contains(policy, rule) {
			t.Errorf("the policy %q lacks %q", policy, rule)
		}
	}
}

func TestValuesOfAnyKindAndSizeCanBeRead(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	for name, c := range map[string]struct {
		value []byte
		shown string
	}{
		"binary": {[]byte{0, 0xff, 'h', 'i'}, "00 ff 68 69 ..hi binary, 4 B"},
		"empty":  {nil, "Value empty"},
		"json":   {[]byte(`{"id":18446744073709551615,"a":["x, {y}"]}`), `{ "id": 18446744073709551615, "a": [ "x, {y}" ] }`},
		"deep":   {[]byte(strings.Repeat("[", 20_000) + strings.Repeat("]", 20_000)), "the first 768 B of 39.1 KiB"},
		"huge":   {append([]byte("x"), bytes.Repeat([]byte("ü"), api.MaxValueBytes/2-1)...), "üü… the first 768 B of 1024.0 KiB"},
	} {
		s.check(keelson.NewKeys[[]byte]("").Put(t.Context(), s.client, name, c.value))
		s.open("key", "name", name)
		s.see(c.shown)
		if strings.Contains(c.shown, "the first") {
			s.press("Show more")
			s.see("Show less")
		}
	}
	s.press("Keys")
	s.see("binary..hi", "huge xüü")
}

func TestTheConsoleCanDoOnlyWhatItsTokenCan(t *testing.T) {
	s := newScene(t, nodetest.Options{Secure: true})
	tokens := apiconnect.NewTokensClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	secret := must(tokens.Create(t.Context(), &api.CreateToken{Name: "night shift", Right: api.Right_RIGHT_READ, Namespace: "default"}))(t).Secret
	s.check(errorOf(keelson.NewWorkflow[string, string]("flow").Start(t.Context(), s.client, "r1", "", keelson.StartOptions{})))

	s.open("run", "name", "r1")
	s.submit("Token", "a guess")
	s.see("Sign in", "This cluster has no such token.", "no:flow")
	s.submit("Token", secret)
	s.see("night shift · read", "No worker serves flow")
	if kept := eval[string](s.browser, `() => location.href + document.cookie + JSON.stringify(localStorage) + document.documentElement.outerHTML`); strings.Contains(kept, secret) {
		t.Errorf("the token is in %s", kept)
	}
	s.press("Pause")
	s.see("Pause needs a token with the admin right, and yours has read.")
	s.press("Cluster")
	s.see("needs monitor on all namespaces")
	s.open("runs", "ns", "other")
	s.see(`needs read on the namespace "other"`)

	s.press("Sign out")
	if kept := eval[string](s.browser, `() => JSON.stringify(sessionStorage)`); strings.Contains(kept, secret) {
		t.Errorf("the token is still in %s", kept)
	}
	s.open("run", "name", "r1")
	s.submit("Token", secret)
	s.see("Timeline")
	must(tokens.Revoke(t.Context(), &api.RevokeToken{Name: "night shift"}))(t)
	s.see("Sign in", "revoked", "no:Timeline")

	s.open("")
	s.submit("Token", must(tokens.Create(t.Context(), &api.CreateToken{Name: "screen", Right: api.Right_RIGHT_MONITOR, Namespace: "*"}))(t).Secret)
	s.see("Nodes answering 1 of 1")
}

func TestAnOpenPageShowsTheResultOfTheRunThatHasTakenItsID(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	echo := keelson.NewWorkflow[string, string]("echo")
	s.work(func(w *keelson.Worker) {
		echo.Handle(w, func(_ *keelson.Run, input string) (string, error) { return input + " result", nil })
	})
	s.check(errorOf(echo.Execute(t.Context(), s.client, "r", "first")))
	s.open("run", "name", "r")
	s.see("first result")
	s.check(errorOf(echo.Execute(t.Context(), s.client, "r", "second", keelson.StartOptions{IfEnded: keelson.IDReplace})))
	s.see("second result", "no:first result")
}
