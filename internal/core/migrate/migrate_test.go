package migrate

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/storage/store"
)

// sdk/conformance restores the backup of a real build. These are the rows that it cannot be made to hold on demand,
// and those whose being wrong would not show at once.

type rows map[string][]byte

func storeOf(t *testing.T, all rows) *store.Store {
	s, err := store.Open(vfs.NewMem(), "state", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	for row, value := range all {
		s.Put([]byte(row), value)
	}
	return s
}

func migrated(t *testing.T, old rows) (rows, error) {
	to, got := storeOf(t, old), rows{}
	err := Rows(format.First, storeOf(t, old), to)
	for row, value := range to.Scan([]byte{meta}, []byte{0xFF}) {
		got[string(row)] = bytes.Clone(value)
	}
	return got, err
}

func rowOf(table byte, parts ...[]byte) string {
	return string(join(table, name("n"), bytes.Join(parts, nil), []byte{0, 7}))
}

func onAgenda(table byte, row string) string { return string(join(table, number(9000), []byte(row))) }

func inFlow(flow state.Flow, row string) string {
	return onAgenda(deadlines, string(number(uint64(flow)))+row)
}

func relayed(view viewpb.RelayMessage_View, body message) []byte {
	return encode(&viewpb.RelayMessage{View: view, Body: encode(body)})
}

func TestRowsOfTheFirstFormatBecomeThoseThatTheViewsRead(t *testing.T) {
	t.Parallel()
	run, gate, child := rowOf(runs, name("r")), rowOf(gates, name("q"), name("")), rowOf(children, name("r"), name("c"), name("uid"))
	message, visit, counts := string(join(outbox, number(1), noSlot)), rowOf(visits, name("r")), rowOf(queues, name("q"))
	runWith := func(steps ...*api.OpenStep) []byte {
		row := &workflowpb.Run{Workflow: "w"}
		for _, step := range steps {
			step.Name, step.WakeAtMs = "s", 9000
			row.Open = append(row.Open, &workflowpb.Open{Step: step})
		}
		return encode(row)
	}
	failing := &api.OpenStep{Kind: api.StepKind_STEP_KIND_CALL, Attempts: 3}
	retrying, alsoWaiting := runWith(failing), runWith(failing, &api.OpenStep{Kind: api.StepKind_STEP_KIND_WAIT})
	timers := state.FlowOf(runs, "n", "w")
	refusal := func(request uint64) []byte {
		outcome := &workflowpb.Outcome{Refusal: &api.Error{Code: api.Code_CODE_CONFLICT}, Request: request}
		return relayed(viewpb.RelayMessage_VIEW_WORKFLOW, &workflowpb.Message{Kind: &workflowpb.Message_Outcome{Outcome: outcome}})
	}
	returned := func(mark uint64) []byte {
		return relayed(viewpb.RelayMessage_VIEW_LIMIT, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Returned{Returned: &viewpb.Permit{Recovered: mark}}})
	}
	every := func(interval string) rows {
		return rows{rowOf(schedules, name("s")): encode(&workflowpb.Schedule{Schedule: &api.Schedule{Cron: "@every " + interval}})}
	}
	end := encode(&workflowpb.Arrival{TimeMs: 5, Result: []byte("result")})
	terminated := &workflowpb.Ending{Status: api.RunStatus_RUN_STATUS_TERMINATED}

	for what, test := range map[string]struct{ old, want rows }{
		"a call that keeps failing": {
			rows{run: retrying, inFlow(3, run): nil},
			rows{run: retrying, inFlow(timers.Within("s").Within("persistent").WithRetryBudget(), run): nil},
		},
		"a timer beside that call": {rows{run: alsoWaiting, inFlow(2, run): nil}, rows{run: alsoWaiting, inFlow(timers, run): nil}},
		"a late flow": {
			rows{string(headKey): encode(&viewpb.Head{AgingMs: 4, DeadlinesFromMs: 9, LateFlows: []*viewpb.LateFlow{{Flow: 3, FromMs: 1}}})},
			rows{string(headKey): encode(&viewpb.Head{AgingMs: 4, RoutelessKeysMs: new(int64(4))})},
		},
		"a refusal on its way home": {rows{message: refusal(0)}, rows{message: refusal(math.MaxUint64)}},
		"a visit":                   {rows{visit: nil}, rows{visit: encode(&workflowpb.Visit{Request: math.MaxUint64})}},
		"a limit after a recovery": {
			rows{gate: encode(&viewpb.Gate{Out: 1, Recovered: 2}), message: returned(2)},
			rows{gate: encode(&viewpb.Gate{Out: 1, Recovered: 2 << 20}), message: returned(2 << 20)},
		},
		"an interval of zero":  {every("0s"), every("1s")},
		"a negative interval":  {every("-1h"), every("1s")},
		"an ordinary interval": {every("1h"), every("1h")},
		"a child's end": {
			rows{child: protowire.AppendBytes([]byte{1 << 3, 6, 2<<3 | 2}, end)},
			rows{child: encode(&workflowpb.Child{Ticket: 6, End: &workflowpb.Tape{Tail: end}})},
		},
		"children that are being deleted": {
			rows{onAgenda(chores, rowOf(children, name("r"), number(6), []byte(child))): nil},
			rows{onAgenda(chores, rowOf(children, name("r"), number(1), number(6), []byte(child))): nil},
		},
		"too many undelivered messages": {
			rows{counts: append(encode(&viewpb.QueueCounts{Dead: 2}), 6<<3, 99), onAgenda(chores, counts): nil},
			rows{counts: encode(&viewpb.QueueCounts{Dead: 2})},
		},
		"a terminated run": {
			rows{run: encode(&workflowpb.Run{Begun: true, Ending: terminated})},
			rows{run: encode(&workflowpb.Run{Begun: true, Ending: terminated, Unsettled: true})},
		},
	} {
		if got, err := migrated(t, test.old); err != nil || !maps.EqualFunc(got, test.want, bytes.Equal) {
			t.Errorf("%s gave %v and\n%q, want\n%q", what, err, got, test.want)
		}
	}
}

func TestAMalformedRowStopsAMigration(t *testing.T) {
	t.Parallel()
	for _, table := range []byte{jobs, children, jobLines + heads} {
		if _, err := migrated(t, rows{rowOf(table, name("x")): {0x12, 0xFF}}); err == nil {
			t.Errorf("a row of table %d has passed", table)
		}
	}
}

func TestAMigrationKeepsFewRowsInMemory(t *testing.T) {
	t.Parallel()
	old := rows{}
	for i := range flushBytes >> 20 * 3 / 2 {
		old[rowOf(runs, name(fmt.Sprint(i)))] = encode(&workflowpb.Run{ExpiresAtMs: 9, Input: &workflowpb.Tape{Tail: make([]byte, 1<<20)}})
	}
	to := storeOf(t, nil)
	if err := Rows(format.First, storeOf(t, old), to); err != nil || to.Dirty() > flushBytes {
		t.Fatalf("it gave %v, and has left %d bytes in memory", err, to.Dirty())
	}
	for row := range old {
		if _, found := to.Get([]byte(row)); !found {
			t.Errorf("%q was not written", row)
		}
	}
}
