package conformance

import (
	"cmp"
	"fmt"
	"reflect"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// The ops bump and tally know a value as {"n": 0, "inner": {"a": 0}}, and add 1 to both numbers. With "rest", both objects have a place
// for other fields. Their "values" are the fields that they drop.

func TestAValueThatWasReadInPartIsNotWrittenBackOrPassedOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for name, test := range map[string]func(string, client, *keelson.Client){"keys": bumpKeys, "inputs": passOnInputs} {
			t.Run(name, func(t *testing.T) {
				user := client{s, t, newPlace(c)}
				test(sdk, user, observerOf(t, c, user.options))
			})
		}
	})
}

func wantJSON(t *testing.T, got []byte, want string) {
	t.Helper()
	if !reflect.DeepEqual(parse(t, string(got)), parse(t, want)) {
		t.Errorf("got %s, want %s", got, want)
	}
}

func bumpKeys(sdk string, user client, observer *keelson.Client) {
	t, raw := user.t, keelson.NewKeys[[]byte]("")
	for i, c := range []struct{ stored, options, want string }{ // A write that is refused has no want.
		{`{"n":0,"inner":{"a":0,"extra":false}}`, `"rest": false`, ""},
		{`{"n":0,"inner":{"a":0,"extra":null}}`, `"rest": false`, `{"n":1,"inner":{"a":1}}`},
		{`{"n":0,"inner":{"a":0,"extra":false},"top":7}`, `"rest": true`, `{"n":1,"inner":{"a":1,"extra":false},"top":7}`},
		{`{"n":0,"inner":{"a":0,"extra":7}}`, `"rest": false, "values": ["inner.extra"]`, `{"n":1,"inner":{"a":1}}`},
		{`{"n":0,"inner":{"a":0},"extra":7}`, `"rest": false`, map[string]string{"go": `{"n":1,"inner":{"a":1},"extra":7}`}[sdk]},
	} {
		for _, way := range []string{"transaction", "swap"} {
			key, options := fmt.Sprint(way, i), c.options
			version, err := raw.Swap(t.Context(), observer, key, 0, []byte(c.stored))
			if check(t, err); way == "swap" {
				options += fmt.Sprintf(`, "ifVersion": %d`, version)
			}
			if bump := user.begin(`bump {"key": %q, %s}`, key, options); c.want == "" {
				bump.want(`error {"code": "invalid", "unknown": false, "message": "~extra"}`)
			} else {
				bump.value()
			}
			got, err := raw.Get(t.Context(), observer, key)
			check(t, err)
			wantJSON(t, got, cmp.Or(c.want, c.stored))
		}
	}
}

func passOnInputs(_ string, user client, observer *keelson.Client) {
	t, raw := user.t, keelson.NewWorkflow[[]byte, string]("tally")
	// play has a worker take a run until its description fits, and wants its input then.
	play := func(run, options, until, input string) {
		t.Helper()
		worker := user.begin(`tally {%s}`, options)
		defer worker.stop()
		playText(t, fmt.Sprintf(`describe {"run": %q} ~> %s`, run, until), user, user)
		history, err := observer.RunHistory(t.Context(), run)
		check(t, err)
		wantJSON(t, history.Input, input)
	}
	const waiting = `{"generation": 1, "is": "", "open": ["*"]}`
	for i, c := range []struct{ first, older, mended, next string }{
		{`{"n":0,"inner":{"a":0},"extra":false}`, `"edition": 0`, `"rest": true`, `{"n":1,"inner":{"a":1},"extra":false}`},
		{`{"n":0,"inner":{"a":0,"extra":7}}`, `"edition": 1`, `"edition": 1, "values": ["inner.extra"]`, `{"n":1,"inner":{"a":1}}`},
		{`{"n":0,"inner":{"a":0,"extra":7}}`, `"edition": 0`, `"rest": true`, `{"n":1,"inner":{"a":1,"extra":7}}`},
	} {
		run := fmt.Sprint("r", i)
		_, err := raw.Start(t.Context(), observer, run, []byte(c.first))
		check(t, err)
		play(run, c.older, `{"generation": 0, "is": "mismatch", "message": "~extra"}`, c.first)
		play(run, c.mended, waiting, c.next)
	}
	worker := user.begin(`tally {"edition": 0}`)
	user.begin(`signal {"run": "r2", "value": "go"}`).value()
	playText(t, `describe {"run": "r2"} ~> {"is": "mismatch", "message": "~version 0 has made its input"}`, user, user)
	worker.stop()
	play("r2", `"edition": 1`, `{"status": "completed"}`, `{"n":1,"inner":{"a":1,"extra":7}}`)
}
