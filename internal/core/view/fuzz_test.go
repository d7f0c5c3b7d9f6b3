package view_test

import (
	"maps"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// lived has something of everything: a held job, a dead one, a ready one, a run and a worker's lease.
func lived(t tester) (p *partition, seeds []*api.Command) {
	p = newPartition(t)
	push := effect(&api.Push{Queue: "q", Payload: []byte("job"), Route: "r", MaxAttempts: 1})
	p.do(push, push, push, effect(&api.Push{Queue: "q", OrderKey: "r", FairnessKey: "f", Priority: 1, DelayMs: 5}))
	jobs := p.do(effect(&api.Pop{Queue: "q", Limit: 2})).GetPop().Jobs
	p.do(effect(&api.Release{Lease: jobs[0].Lease}), effect(&api.Put{Key: "r", Value: []byte("1"), TtlMs: 5000}),
		effect(&api.Append{Stream: "r", Records: [][]byte{{1}, {2}, {3}}}))
	p.do(effect(&api.Start{RunId: "r", Workflow: "w"}))
	worker := p.do(effect(&api.Renew{LeaseMs: 5000, Workflows: []string{"w"}})).GetRenew().Lease
	hold := p.do(effect(&api.Claim{Lease: worker, Sources: []*api.Claim_Source{{Workflow: "w"}}})).GetClaim().Runs[0].Hold

	lease := jobs[1].Lease
	for _, op := range []proto.Message{
		&api.Put{Key: "r", IfValue: []byte("1"), TtlMs: 1}, &api.Delete{Key: "r", IfVersion: new(uint64(1))},
		&api.Add{Key: "r", Delta: math.MaxInt64, Min: new(int64(0))}, &api.Append{Stream: "r", Records: [][]byte{nil}, IfEnd: new(uint64(3))},
		&api.Retain{Stream: "r", MaxAgeMs: 1, MaxBytes: 2}, &api.Push{Queue: "q", OrderKey: "r", RunId: "{r}2", Priority: 255},
		&api.SyncGroup{Group: "g", Member: "m", AddStreams: []string{"r"}, Holding: []*api.Position{{Stream: "r", Offset: 1}}},
		&api.Pop{Queue: "q", Route: "r", Limit: math.MaxUint32}, &api.Ack{Lease: lease}, &api.Extend{Lease: lease, LeaseMs: 1},
		&api.Release{Lease: lease, Error: "e"}, &api.Redrive{Queue: "q", JobId: jobs[0].Id}, &api.Redrive{Queue: "q", Limit: 1},
		&api.Start{RunId: "{r}2", Workflow: "w", DelayMs: 1}, &api.Signal{RunId: "r", Name: "s", Key: "k"},
		&api.Renew{Lease: worker, GiveUp: true}, &api.Claim{Lease: worker, Limit: 5, Sources: []*api.Claim_Source{{Workflow: "w", Queue: "q"}}},
		&api.Probation{Hold: hold, Stage: &api.Probation_Begin{Begin: true}},
		&api.Yield{Hold: hold, Reason: &api.Yield_Waiting{}}, &api.Finish{Hold: hold, Outcome: &api.Finish_ContinueAsNew{}},
		&api.Control{RunId: "r", Action: api.Control_ACTION_TERMINATE}, &api.Fork{RunId: "r", NewRunId: "{r}3"},
		&api.Schedule{Name: "s", Cron: "0 0 1 1 *", Workflow: "w"},
	} {
		seeds = append(seeds, &api.Command{Effects: []*api.Effect{effect(op)}})
	}
	held := []*api.Condition{{Kind: &api.Condition_Lease{Lease: &api.LeaseCondition{Lease: lease}}}}
	step := func(kind api.StepKind, wait *api.Wait) *api.Step {
		return &api.Step{Hold: hold, Place: new(api.Place), Name: "step", Kind: kind, Wait: wait}
	}
	return p, append(seeds,
		&api.Command{IdempotencyKey: "once", Conditions: held, Effects: []*api.Effect{push, seeds[0].Effects[0], seeds[1].Effects[0]}},
		&api.Command{Step: step(api.StepKind_STEP_KIND_COMMIT, nil), Conditions: held, Effects: []*api.Effect{push}},
		&api.Command{Step: step(api.StepKind_STEP_KIND_WAIT, &api.Wait{Signal: "s", ForMs: new(int64(1))})})
}

// FuzzCommands takes any bytes through decoding, Check and Apply, where a bug would panic.
func FuzzCommands(f *testing.F) {
	_, seeds := lived(f)
	for i, seed := range seeds {
		f.Add(api.Encode(seed), api.Encode(seeds[(i+7)%len(seeds)]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var p *partition
		for _, data := range [][]byte{first, second} {
			cmd := new(api.Command)
			if cmd.UnmarshalVTUnsafe(data) != nil {
				return
			}
			_ = cmd.Check() // as it came, before prepare mends its id and slot
			if p == nil {
				p, _ = lived(t)
			}
			if p.prepare(cmd) != nil {
				return
			}
			records := []state.Table{state.Meta, state.Sessions, state.Replies, state.IdempotencyKeys, state.Chores, state.LocalChores}
			before := p.rows(records...)
			if reply := p.send(cmd); reply.Error != nil && !maps.Equal(before, p.rows(records...)) {
				t.Fatalf("%v was refused with %v, and has changed something", cmd, reply.Error)
			}
		}
		for _, ms := range []int64{10, 60_000, 2 * p.settings.RunRetentionMs} {
			p.pass(ms)
			p.apply(new(viewpb.Entry))
		}
	})
}

// FuzzQueries takes any bytes through decoding, Check and Query, which must change nothing.
func FuzzQueries(f *testing.F) {
	for _, question := range []proto.Message{
		&api.Get{Key: "r"}, &api.Scan{Prefix: "r", After: "q", Limit: 1}, &api.Changes{Key: "r", Prefix: true, After: new(uint64(1))},
		&api.Read{Stream: "r", From: &api.Read_Offset{Offset: math.MaxUint64}}, &api.Read{Stream: "r", From: &api.Read_TimeMs{TimeMs: -1}},
		&api.DescribeStream{Stream: "r"}, &api.DescribeGroup{Group: "g"}, &api.DescribeQueue{Queue: "q"},
		&api.ListDead{Queue: "q", After: api.JobID(math.MaxUint64, "r")}, &api.DescribeRun{RunId: "r"}, &api.History{RunId: "r"},
		&api.AwaitStep{Hold: &api.Hold{RunId: "r", Epoch: 1}, Place: new(api.Place)}, &api.ListRuns{Workflow: "w", Page: []byte{1}},
		&api.ListLimits{}, &api.ListUsage{Queue: "q"},
		&api.ListSchedules{After: "a"}, &api.ListQueues{After: "a"}, &api.ListStreams{Prefix: "r"}, &api.ListGroups{Stream: "r"},
	} {
		f.Add(api.Encode(query(question)))
	}
	p, _ := lived(f)
	digest := p.store.Digest()
	f.Fuzz(func(t *testing.T, data []byte) {
		q := new(api.Query)
		if q.UnmarshalVTUnsafe(data) != nil {
			return
		}
		if reply, _ := p.ask(q); p.store.Digest() != digest || reply.SizeVT() > api.MaxPageBytes {
			t.Fatalf("%v changed the state, or got too much: %v", q, reply)
		}
	})
}
