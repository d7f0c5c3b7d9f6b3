package api

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
)

// command parses a command, and addresses it as a client would.
func command(t testing.TB, text string) *Command {
	c := new(Command)
	if err := prototext.Unmarshal([]byte(text), c); err != nil {
		t.Fatal(err)
	}
	if c.Id == nil {
		c.Id = &RequestId{Session: make([]byte, SessionBytes), Number: 1}
	}
	if c.Namespace == "" {
		c.Namespace = DefaultNamespace
	}
	_ = c.Address(func() string { return "any" }) // Check says the same
	return c
}

func quoted(n int) string { return `"` + strings.Repeat("x", n) + `"` }

const commit = `step {hold {run_id:"run"} place {} name:"s" kind:STEP_KIND_COMMIT `

var commands = map[Code][]string{
	Code_CODE_UNSPECIFIED: {
		`effects {put {key:` + quoted(MaxNameBytes) + ` value:` + quoted(MaxValueBytes) + `}}`,
		`conditions {key {key:"ü {r}" version:0}} effects {push {queue:"q" priority:255}} effects {pop {queue:"q"}} idempotency_key:"k"`,
		`namespace:"{one}" effects {put {key:"a"}} effects {put {key:"b"}} effects {pop {queue:"q"}}`,
		`effects {pop {queue:"q"}} wait_ms:5 slot:9`,
		`effects {ack {lease:"1:2@{a"}} effects {put {key:"{{a}"}}`,
		strings.Repeat(`effects {delete {key:"a"}} `, MaxOperations),
		commit + `sent {push {queue:"q"}} sent {put {key:"b"}}} effects {put {key:"a"}}`,
	},
	Code_CODE_INVALID: {
		``,
		`effects {}`,
		`conditions {}`,
		`conditions {key {key:"a"}} effects {put {key:"a"}}`,
		`id {session:"short" number:1} effects {put {key:"a"}}`,
		`id {session:` + quoted(SessionBytes) + ` number:0} effects {put {key:"a"}}`,
		`id {session:` + quoted(SessionBytes) + ` number:1 done_below:2} effects {put {key:"a"}}`,
		`id {session:` + quoted(SessionBytes) + ` number:18446744073709551615} effects {put {key:"a"}}`,
		`namespace:"a\x00" effects {put {key:"a"}}`,
		`effects {put {}}`,
		`effects {put {key:"a\x00b"}}`,
		`effects {put {key:"a" ttl_ms:-1}}`,
		`effects {put {key:"a" ttl_ms:9223372036854775807}}`,
		`effects {put {key:"a"}} wait_ms:5`,
		`effects {append {stream:"s"}}`,
		`effects {push {queue:"q" priority:256}}`,
		`effects {ack {lease:"forged"}}`,
		`effects {ack {lease:"1:2@a\x00"}}`,
		`effects {release {lease:"1:2@a" delay_ms:-1}}`,
		`effects {redrive {queue:"q" job_id:"7"}}`,
		`effects {pop {queue:"q"}} slot:16384`,
		`effects {pop {queue:"q"}} idempotency_key:"k"`,
		`effects {pop {queue:"q"}} effects {pop {queue:"q"}}`,
		`effects {retain {stream:"a"}} effects {put {key:"a"}}`,
		`effects {sync_group {group:"g" member:"m" holding {}}}`,
		`effects {yield {hold {run_id:"r"}}}`,
		`effects {control {run_id:"r"}}`,
		`step {}`,
		commit + `} idempotency_key:"k"`,
		commit + `sent {put {key:"a" if_version:1}}}`,
		commit + `failure {}} effects {put {key:"a"}}`,
		commit + `wait {}}`,
	},
	Code_CODE_TOO_LARGE: {
		`namespace:` + quoted(MaxNamespaceBytes+1) + ` effects {put {key:"a"}}`,
		`effects {put {key:` + quoted(MaxNameBytes+1) + `}}`,
		`effects {put {key:"a" value:` + quoted(MaxValueBytes+1) + `}}`,
		`effects {release {lease:"1:2@a" error:` + quoted(MaxTextBytes+1) + `}}`,
		`effects {append {stream:"s" ` + strings.Repeat(`records:"" `, MaxAppendRecords+1) + `}}`,
		strings.Repeat(`effects {delete {key:"a"}} `, MaxOperations+1),
	},
	Code_CODE_CROSS_ROUTE: {
		`conditions {stream {stream:"a"}} effects {put {key:"b"}}`,
		`effects {ack {lease:"1:2@a"}} effects {put {key:"b"}}`,
		`effects {push {queue:"q" route:"a" order_key:"b"}}`,
		`effects {push {queue:"q" run_id:"a" order_key:"b"}}`,
		`effects {fork {run_id:"a" new_run_id:"b"}}`,
	},
}

func TestCheckCommand(t *testing.T) {
	for want, texts := range commands {
		for _, text := range texts {
			if err := command(t, text).Check(); err.GetCode() != want {
				t.Errorf("%.100s: got %v, want %v", text, err, want)
			}
		}
	}
}

func TestCheckRefusesWhatOnlyAHandMadeClientCouldSend(t *testing.T) {
	for what, spoil := range map[string]func(*Command){
		"another slot":  func(c *Command) { c.Slot++ },
		"no id":         func(c *Command) { c.Id = nil },
		"invalid UTF-8": func(c *Command) { c.IdempotencyKey = "\xff" },
	} {
		c := command(t, `effects {put {key:"a"}}`)
		if spoil(c); c.Check().GetCode() != Code_CODE_INVALID {
			t.Errorf("%s passed", what)
		}
	}
}

func TestAddress(t *testing.T) {
	for _, c := range []struct{ text, slotRoute, lastRoute string }{
		{`effects {push {queue:"q"}} effects {push {queue:"p"}}`, "any", "any"},
		{`effects {push {queue:"q" order_key:"{o}/1"}}`, "o", "o"},
		{`effects {put {key:"{t}/a"}} effects {push {queue:"q"}}`, "t", "t"},
		{`conditions {lease {lease:"1:2@t"}} effects {pop {queue:"q"}}`, "t", "t"},
		{commit + `} effects {push {queue:"q"}}`, "run", "run"},
		{commit + `} effects {put {key:"far"}} effects {pop {queue:"q"}}`, "run", "far"},
	} {
		cmd := command(t, c.text)
		if last := cmd.Effects[len(cmd.Effects)-1].Route(); cmd.Slot != RouteSlot(DefaultNamespace, c.slotRoute) || last != c.lastRoute {
			t.Errorf("%s: got slot %d, and the route %q for the last effect", c.text, cmd.Slot, last)
		}
	}
}

func TestCheckQuery(t *testing.T) {
	for text, ok := range map[string]bool{
		`get {key:"a"}`: true, `scan {} slot_end:16384`: true, `changes {prefix:true} slot_end:1`: true,
		``: false, `get {}`: false, `changes {}`: false, `scan {}`: false, `scan {} slot_end:20000`: false,
		`scan {after:"\x00"} slot_end:1`: false, `describe_queue {} slot_end:1`: false,
		`list_dead {queue:"q" after:"x"} slot_end:1`: false, `await_step {hold {run_id:"r"}}`: false,
	} {
		q := new(Query)
		if err := prototext.Unmarshal([]byte(`namespace:"n" `+text), q); err != nil {
			t.Fatal(err)
		}
		if q.Address(); (q.Check() == nil) != ok {
			t.Errorf("%s: got %v", text, q.Check())
		}
	}
}

func TestCheckSettings(t *testing.T) {
	short, negative := DefaultSettings(), DefaultSettings()
	short.WatchWindowMs, negative.StreamRetentionMs = 999, -1
	if DefaultSettings().Check() != nil || short.Check() == nil || negative.Check() == nil {
		t.Error("the defaults must pass, and the others must not")
	}
}

func ExampleError() {
	fmt.Println(Errorf(Code_CODE_LEASE_LOST, "the lease %s is over", "\xff"))
	fmt.Println(&Error{Code: Code_CODE_UNAVAILABLE, Message: "no leader", OutcomeUnknown: true})
	// Output:
	// the lease ? is over (lease_lost, not applied)
	// no leader (unavailable, outcome unknown)
}

// FuzzCheck makes sure that a command which passes means the same after it has been encoded again,
// and that a refusal is small, whatever was sent.
func FuzzCheck(f *testing.F) {
	for _, texts := range commands {
		for _, text := range texts {
			if len(text) < 1000 {
				f.Add(Encode(command(f, text)))
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c, again := new(Command), new(Command)
		if c.UnmarshalVTUnsafe(data) != nil {
			return
		}
		if err := c.Check(); err != nil {
			if len(err.Message) > 2*MaxTextBytes {
				t.Fatalf("the refusal has %d bytes", len(err.Message))
			}
			return
		}
		if err := again.UnmarshalVT(Encode(c)); err != nil || again.Check() != nil || c.Slot > DirectorySlot {
			t.Fatalf("%v passed, and then gave %v and %v", c, err, again.Check())
		}
	})
}

func TestAnIntervalWithAFractionOfASecondIsRefused(t *testing.T) {
	for cron, valid := range map[string]bool{"@every 1500ms": false, "@every 1ms": false, "@every 2000ms": true, "@every 1.5m": true, "@hourly": true} {
		var k checker
		k.effect(DefaultNamespace, &Effect{Kind: &Effect_Schedule{Schedule: &Schedule{Name: "x", Cron: cron, Workflow: "w"}}}, true)
		if (k.err == nil) != valid {
			t.Errorf("%s: got %v", cron, k.err)
		}
	}
}
