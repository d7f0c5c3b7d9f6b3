package format_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// script sends every kind of command, and leaves rows in as many tables as it can. Its commands are
// text, with the routes {here} and {there} in two partitions.
type script struct {
	*testing.T
	*driver.Driver
	lease uint64
}

const (
	here, there = "{a}", "{d}"
	// namespace is the one that routes here to partition 1, and there to 2.
	namespace = "saved"
)

var homeSlot = api.NameSlot(namespace, here)

func parse(t *testing.T, text string, m proto.Message) {
	t.Helper()
	check(t, prototext.Unmarshal([]byte(strings.NewReplacer("{here}", here, "{there}", there).Replace(text)), m))
}

func (s *script) try(text string, args ...any) (*api.Reply, error) {
	s.Helper()
	cmd := new(api.Command)
	parse(s.T, fmt.Sprintf(text, args...), cmd)
	if cmd.Namespace = namespace; !strings.Contains(text, "set_limit") && !strings.Contains(text, "bulk {") {
		cmd.Slot = homeSlot
	}
	return s.Do(s.Context(), cmd)
}

func (s *script) send(text string, args ...any) *api.Reply {
	s.Helper()
	reply, err := s.try(text, args...)
	if err != nil {
		s.Fatalf("%s: %v", text, err)
	}
	return reply
}

func (s *script) do(effect string, args ...any) *api.Result {
	s.Helper()
	return s.send("effects {"+effect+"}", args...).Results[0]
}

func (s *script) refused(text string) {
	s.Helper()
	if _, err := s.try("%s", text); err == nil {
		s.Fatalf("%s was applied", text)
	}
}

func (s *script) keysAndStreams() {
	version := s.do(`put {key: "{here}/kept" value: "first"}`).GetPut().Version
	s.send(`conditions {key {key: "{here}/kept" version: %d}} effects {put {key: "{here}/kept" value: "second" if_value: "first"}}`, version)
	s.refused(`effects {put {key: "{here}/kept" value: "third" if_version: 1}}`)
	s.do(`put {key: "{there}/brief" value: "\033[2J\377" ttl_ms: 1}`)
	s.do(`put {key: "{there}/gone"}`)
	s.do(`delete {key: "{there}/gone"}`)
	for range 2 {
		s.send(`idempotency_key: "once" effects {add {key: "{there}/sum" delta: 5 min: 0 max: 100}}`)
	}
	s.refused(`effects {add {key: "{there}/sum" delta: -6 min: 0}}`)
	s.send(`conditions {stream {stream: "{there}/log" end: 0}} effects {append {stream: "{there}/log" records: ["one", "two"]}}`)
	s.do(`append {stream: "{here}/trimmed" records: ["old", "new"] if_end: 0}`)
	s.do(`retain {stream: "{here}/trimmed" max_bytes: 3}`)
	s.do(`retain {stream: "{here}/trimmed" keep_max_age: true keep_max_bytes: true}`)
	s.do(`erase {stream: "{here}/trimmed" before: 1}`)
	s.do(`sync_group {group: "readers" member: "m" add_streams: "{there}/log"}`)
	s.do(`sync_group {group: "readers" member: "m" holding {stream: "{there}/log" offset: 1}}`)
}

func (s *script) pop(queue string) *api.Job {
	s.Helper()
	return s.send(`wait_ms: 20000 effects {pop {queue: %q lease_ms: 60000}}`, queue).Results[0].GetPop().Jobs[0]
}

func (s *script) queues() {
	s.do(`release_runs {workflow: "other"}`)
	s.do(`set_limit {scope {queue: "limited"} concurrency: 1 rate: 1000 burst: 5}`)
	s.do(`set_limit {scope {queue: "limited"} keep_concurrency: true keep_rate: true keep_burst: true}`)
	s.do(`set_limit {scope {workflow: "other" each_key: true} concurrency: 2}`)
	for range 2 {
		s.do(`push {queue: "limited" route: "a" fairness_key: "shipper"}`)
	}
	s.do(`ack {lease: %q}`, s.pop("limited").Lease)
	s.pop("limited")
	s.do(`push {queue: "limited" route: "a"}`)

	for range 2 {
		s.do(`push {queue: "jobs" route: "a" payload: "job" max_attempts: 1}`)
		job := s.pop("jobs")
		s.send(`conditions {lease {lease: %q}} effects {extend {lease: %[1]q lease_ms: 90000}}`, job.Lease)
		s.do(`release {lease: %q error: "no good"}`, job.Lease)
	}
	s.do(`redrive {queue: "jobs" limit: 1}`)
	s.do(`push {queue: "taken" route: "a"}`)
	taken := s.pop("taken")
	s.do(`end_lease {queue: "taken" job_id: %q fencing_token: %d}`, taken.Id, taken.FencingToken)
	s.do(`push {queue: "jobs" route: "a" payload: %q priority: 2 fairness_key: "shipper"}`, bytes.Repeat([]byte("large"), 2000))
	s.do(`push {queue: "jobs" order_key: "{here}" delay_ms: 3600000}`)
	s.do(`push {queue: "jobs" order_key: "{here}"}`)
}

// held is a run, and the number of its next step.
type held struct {
	*script
	hold *api.Hold
	next int
}

func (s *script) claim() *held {
	s.Helper()
	reply := s.send(`wait_ms: 20000 effects {claim {lease: %d opens_calls: true warmth: 10 appetite: 100 sources {workflow: "flow" queue: "orders"}}}`, s.lease)
	return &held{script: s, hold: reply.Results[0].GetClaim().Runs[0].Hold}
}

// stepAt returns once the step is recorded, or is to be tried again.
func (h *held) stepAt(place, step, effects string) {
	h.Helper()
	h.send(`step {hold {%v} place {%s} name: "step" %s} %s`, h.hold, place, step, effects)
	await := &api.AwaitStep{Hold: h.hold, Place: new(api.Place)}
	parse(h.T, place, await.Place)
	_, err := h.Ask(h.Context(), &api.Query{Namespace: namespace, WaitMs: 20_000, Kind: &api.Query_AwaitStep{AwaitStep: await}})
	check(h.T, err)
}

func (h *held) step(step, effects string) {
	h.Helper()
	h.stepAt(fmt.Sprint("number: ", h.next), step, effects)
	h.next++
}

func (s *script) workflows() {
	s.lease = s.do(`renew {lease_ms: 60000 doze_ms: 60000 rouse_ms: 60000 worker: "w" workflows: "flow"}`).GetRenew().Lease
	s.do(`signal {run_id: "{here}/run" name: "go" payload: "now" key: "k" before_start: true}`)
	s.do(`signal {run_id: "{here}/run" name: "unread" before_start: true}`)
	s.send(`trace {traceparent: "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"} effects {push {queue: "orders" run_id: "{here}/run" payload: "input"}}`)
	h := s.claim()
	h.step(`kind: STEP_KIND_COMMIT result: "local" sent {tag {name: "paid" value: "no"}} sent {add {key: "{there}/sum" delta: 1}}`, `effects {put {key: "{here}/step" value: "done"}}`)
	h.step(`kind: STEP_KIND_COMMIT result: "remote"`, `effects {append {stream: "{there}/log" records: "three"}}`)
	h.stepAt("number: 2", `kind: STEP_KIND_CALL retry {error: "later" after_ms: 1}`, "")
	s.send(`step {hold {%v} place {number: 2} name: "step" kind: STEP_KIND_CALL retry {postponed: true}}`, h.hold)
	s.send(`step {hold {%v} place {number: 2} name: "step" kind: STEP_KIND_CALL retry {postponed: true overdue: true error: "slow"}}`, h.hold)
	s.send(`conditions {attempt: "%d:1:2:@{here}/run"} effects {put {key: "{here}/progress"}}`, h.hold.Epoch)
	s.refused(fmt.Sprintf(`conditions {attempt: "%d:0:2:@{here}/run"} effects {put {key: "{here}/stale"}}`, h.hold.Epoch))
	h.step(`kind: STEP_KIND_CALL result: "called"`, "")
	h.step(`kind: STEP_KIND_WAIT wait {signal: "go"}`, "")
	h.step(`kind: STEP_KIND_WAIT wait {for_ms: 2}`, "")
	h.step(fmt.Sprintf(`kind: STEP_KIND_VALUE result: %q`, bytes.Repeat([]byte("long"), 600)), "")
	h.stepAt(`branch: "6.0/"`, `kind: STEP_KIND_VALUE`, "")
	h.step(`kind: STEP_KIND_JOIN`, "")
	h.step(`kind: STEP_KIND_CHILD sent {start {run_id: "{there}/child" workflow: "other" fairness_key: "shipper"}}`, "")
	s.do(`probation {hold {%v} attempt {step: "step" last: true}}`, h.hold)
	s.do(`yield {hold {%v} hand_back: true}`, h.hold)
	s.do(`renew {lease: %d lease_ms: 60000}`, s.lease)
	s.claim()

	s.do(`start {run_id: "{here}/ended" workflow: "flow"}`)
	s.do(`finish {hold {%v} continue_as_new: "again" given_names: "\0\0\0\0"}`, s.claim().hold)
	h = s.claim()
	// A swap that loses at its site stays open there, for its worker to try again.
	swap := `conditions {key {key: "{there}/sum" at_least: %d}} effects {add {key: "{there}/sum" delta: 1}}`
	h.stepAt("", `kind: STEP_KIND_COMMIT`, fmt.Sprintf(swap, 99))
	_, _ = s.try(`step {hold {%v} place {} name: "step" kind: STEP_KIND_COMMIT at_site: true} %s`, h.hold, fmt.Sprintf(swap, 0)) // or its time is up
	s.do(`finish {hold {%v} result: "result"}`, h.hold)
	_, err := s.Ask(s.Context(), &api.Query{Namespace: namespace, WaitMs: 20_000, Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: h.hold.RunId}}})
	check(s.T, err)
	s.do(`fork {run_id: "{here}/ended" new_run_id: "{here}/fork"}`)
	for _, action := range []string{"PAUSE", "RESUME", "CANCEL", "TERMINATE"} {
		s.do(`control {run_id: "{here}/fork" action: ACTION_%s}`, action)
	}
	s.do(`signal {run_id: "{here}/cart" name: "step" payload: "bad" key: "k" start {workflow: "flow"}}`)
	s.do(`signal {run_id: "{here}/cart" name: "add" start {workflow: "flow"}}`)
	h = s.claim()
	h.step(`kind: STEP_KIND_WAIT wait {signal: "step"}`, "")
	h.step(`kind: STEP_KIND_SET_ASIDE failure {message: "it does not decode"}`, "")
	s.do(`start {run_id: "{here}/cart" workflow: "other" if_running: ID_POLICY_REPLACE input_digest: "digest"}`)
	s.do(`start {run_id: "{here}/payroll" workflow: "flow"}`)
	h = s.claim()
	h.step(`kind: STEP_KIND_CHILD sent {start {run_id: "{there}/wage" workflow: "other"}}`, "")
	h.step(`kind: STEP_KIND_CHILD sent {start {run_id: "{there}/audit" workflow: "other" detached: true}}`, "")
	s.send(`step {hold {%v} place {number: 2} name: "refund" kind: STEP_KIND_COMMIT compensating: true}`, h.hold)
	s.do(`control {run_id: "{here}/payroll" action: ACTION_PAUSE}`)
	s.do(`control {run_id: "{here}/payroll" action: ACTION_STOP_WAITING}`)
	s.do(`signal {run_id: "{here}/tender" name: "accept" update_id: "u" payload_digest: "digest" start {workflow: "flow"}}`)
	h = s.claim()
	h.step(fmt.Sprintf(`kind: STEP_KIND_WAIT wait {sources {signal: "accept"} sources {child_run_id: "{there}/wage" child_uid: "%032d"}}`, 0), "")
	h.step(`kind: STEP_KIND_COMMIT sent {answer_update {name: "accept" update_id: "u" result: "won"}}
		sent {answer_update {name: "accept" update_id: "v" failure {message: "lost"}}}`, "")
	h.stepAt(`branch: "2.0/"`, `kind: STEP_KIND_WIN`, "")
	h.step(`kind: STEP_KIND_JOIN undo_error: "the loser's refund has failed"`, "")
	s.debts()
	s.do(`start {run_id: "{there}/later" workflow: "other" delay_ms: 3600000 tags {name: "shipper" value: "acme"}}`)
	s.do(`bulk {id: "news" filter {tags {name: "shipper" value: "acme"}} action: ACTION_SIGNAL signal: "news" payload: "all" rate: 10}`)
	s.do(`bulk {id: "stopped" filter {id_prefix: "none"} action: ACTION_CANCEL reason: "why"}`)
	s.do(`stop_bulk {id: "stopped"}`)
	s.do(`schedule {name: "yearly" cron: "0 0 1 1 *" workflow: "other"}`)
	s.do(`schedule {name: "zoned" cron: "30 2 25 3 *" workflow: "other" zone: "Europe/Berlin" only_latest: true}`)
	s.do(`bulk {id: "deleted" filter {id_prefix: "{here}/fork"} action: ACTION_DELETE}`)
}

// debts leaves a run that has reported a failed compensation, and one that is terminated between two steps.
func (s *script) debts() {
	s.do(`start {run_id: "{here}/reported" workflow: "flow"}`)
	s.do(`finish {hold {%v} failure {message: "no room"} undo_error: "the refund has failed"}`, s.claim().hold)
	s.do(`start {run_id: "{here}/owing" workflow: "flow"}`)
	s.claim().step(`kind: STEP_KIND_COMMIT`, `effects {put {key: "{there}/charged"}}`)
	s.do(`control {run_id: "{here}/owing" action: ACTION_TERMINATE}`)
}

// facts are what a cluster with the script's data must say, however much time has passed.
func facts(t *testing.T, d *driver.Driver) string {
	t.Helper()
	ask := func(text string) *api.Reply {
		q := new(api.Query)
		parse(t, text, q)
		q.Namespace = namespace
		reply, err := d.Ask(t.Context(), q)
		check(t, err)
		return reply
	}
	var found []string
	for _, key := range []string{"{here}/kept", "{here}/step", "{there}/sum", "{there}/gone", "{there}/brief", "{there}/late"} {
		found = append(found, string(ask(fmt.Sprintf(`get {key: %q}`, key)).GetKey().Value))
	}
	for _, record := range ask(`read {stream: "{there}/log"}`).GetRead().Records {
		found = append(found, string(record.Data))
	}
	for _, event := range ask(`history {run_id: "{here}/run"}`).GetHistory().Events {
		found = append(found, fmt.Sprintf("%.6s", event.Result))
	}
	return strings.Join(append(found, string(ask(`history {run_id: "{here}/ended"}`).GetHistory().Run.Result)), ",")
}
