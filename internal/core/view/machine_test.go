package view_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

const watchWindowMs = 2000

// TestMachineAgainstModel plays a random log and compares every reply and query with the model. At
// the end, everything is used up and must leave no rows; and the same log must give the same
// replies and digest on a store that flushes and crashes at other points.
func TestMachineAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := &run{
			partition: emptyPartition(t), t: t, requestsBy: make(map[string]uint64), doneBelow: make(map[string]uint64),
			replies: make(map[string][]byte), leases: []string{"1:1@a"},
			model: &model{aging: map[int64]int64{}, t: t, keys: make(map[string]modelKey), streams: make(map[string]modelStream)},
		}
		r.settings.WatchWindowMs = watchWindowMs
		r.apply(&viewpb.Entry{Config: r.config()})
		for range rapid.IntRange(1, 80).Draw(t, "entries") {
			r.entry()
			r.checkParked()
			r.checkKeys()
			r.checkWatch()
			r.checkStreams()
			r.checkQueues()
			if r.oneIn(40) {
				r.flush()
				r.crash()
			}
		}
		r.useUp()
		r.replayElsewhere()
	})
}

// run is one random log, with the clients that send it.
type run struct {
	*partition
	t     *rapid.T
	model *model

	sent                  []*api.Command
	replies               map[string][]byte
	requestsBy, doneBelow map[string]uint64
	leases                []string
	marks                 []watchMark
	parked                []parkedQuery
}

// watchMark is a position, with the number of the model's changes before it.
type watchMark struct {
	position uint64
	changes  int
}

type parkedQuery struct {
	query *api.Query
	topic state.Topic
}

func (r *run) entry() {
	r.pass(pick(r, int64(0), 0, 1, 1, 99, 100, 101, 1000))
	if r.oneIn(15) {
		// A new leader cannot count the time without one as steady.
		r.term, r.at.Now = r.term+1, r.at.Now+pick(r, int64(0), 500, 500, 500, api.RetryWindow.Milliseconds())
	}
	entry := new(viewpb.Entry)
	if r.oneIn(15) {
		r.settings.StreamRetentionMs = pick(r, int64(0), 100, 3000)
		entry.Config, r.model.defaultRetention = r.config(), r.settings.StreamRetentionMs
	}
	r.model.term = r.term
	r.model.begin(r.at)
	var commands, polls []*api.Command
	for range pick(r, 0, 1, 2, 4, 8) {
		commands = append(commands, r.request(r.drawCommand))
		entry.Commands = append(entry.Commands, api.Encode(commands[len(commands)-1]))
	}
	if r.oneIn(3) {
		polls = append(polls, r.newRequest(&api.Command{Effects: []*api.Effect{effect(r.drawPop())}, WaitMs: 1}))
		entry.Polls = append(entry.Polls, api.Encode(polls[0]))
	}
	replies := r.apply(entry).replies
	for i, cmd := range commands {
		r.checkReply(cmd, replies[i])
	}
	r.model.due()
	for _, poll := range polls {
		r.checkReply(poll, replies[len(commands)])
	}
}

// request is a new command, or a copy of an earlier one.
func (r *run) request(draw func() *api.Command) *api.Command {
	if len(r.sent) > 0 && r.oneIn(6) {
		return r.sent[len(r.sent)-1-min(pick(r, 0, 0, 1, 5, 50), len(r.sent)-1)]
	}
	cmd := r.newRequest(draw())
	r.sent = append(r.sent, cmd)
	return cmd
}

func (r *run) newRequest(cmd *api.Command) *api.Command {
	session := pick(r, "one", "two")
	r.requestsBy[session]++
	n := r.requestsBy[session]
	cmd.Id = &api.RequestId{Session: sessionID(session), Number: n, DoneBelow: n - min(n, pick(r, uint64(0), 3, 100)), FirstSentMs: r.at.Now}
	if err := r.prepare(cmd); err != nil {
		r.t.Fatalf("%v: %v", cmd, err)
	}
	return cmd
}

func (r *run) checkReply(cmd *api.Command, data []byte) {
	reply, id := r.decode(data), string(api.Encode(cmd.Id))
	r.t.Logf("at %v: %v -> %v", r.at, cmd, reply)
	if first, repeated := r.replies[id]; repeated {
		mayBeGone := cmd.Id.Number < r.doneBelow[string(cmd.Id.Session)] || r.at.Now-cmd.Id.FirstSentMs > api.RetryWindow.Milliseconds()
		if !bytes.Equal(data, first) && (!mayBeGone || reply.Error.GetCode() != api.Code_CODE_TOO_OLD) {
			r.t.Fatalf("a retry got %v, and the first attempt %v", reply, r.decode(first))
		}
		return
	}
	if data == nil {
		reply.Results = []*api.Result{{}} // A poll found no work, and the model must find none either.
	}
	r.replies[id] = data
	r.doneBelow[string(cmd.Id.Session)] = max(r.doneBelow[string(cmd.Id.Session)], cmd.Id.DoneBelow)

	var code api.Code
	r.model, code = r.model.command(cmd, reply)
	if code != reply.Error.GetCode() {
		r.t.Fatalf("the model says %v", code)
	}
	if current := reply.Error.GetCurrent(); current != nil {
		r.same(current, r.keyValue(current.Key))
	}
	for _, result := range reply.Results {
		for _, job := range result.GetPop().GetJobs() {
			r.leases = append(r.leases, job.Lease)
		}
	}
}

func (r *run) same(got, want proto.Message) {
	r.t.Helper()
	if !proto.Equal(got, want) {
		r.t.Fatalf("got %v, and the model has %v", got, want)
	}
}

// answer asks a question, and parks it if it can wait.
func (r *run) answer(question proto.Message) *api.Reply {
	q := query(question)
	reply, topic := r.ask(q)
	if topic != 0 && len(r.parked) < 8 {
		r.parked = append(r.parked, parkedQuery{q, topic})
	}
	return reply
}

// checkParked makes sure that no waiting query misses its answer, or falls out of a window.
func (r *run) checkParked() {
	woken := r.log[len(r.log)-1].woken
	r.parked = slices.DeleteFunc(r.parked, func(p parkedQuery) bool {
		if slices.Contains(woken, p.topic) {
			reply, topic := r.Query(p.query)
			if p.query.GetChanges() != nil && reply.Error != nil {
				r.t.Fatalf("the waiting watch %v got %v", p.query, reply)
			}
			return topic == 0
		}
		if reply, topic := r.Query(proto.CloneOf(p.query)); topic == 0 {
			r.t.Fatalf("%v was not woken for %v", p.query, reply)
		}
		return r.oneIn(10)
	})
}

func (r *run) keyValue(name string) *api.KeyValue { return r.model.keys[name].public(name) }

func (k modelKey) public(name string) *api.KeyValue {
	return &api.KeyValue{Key: name, Value: []byte(k.value), Version: k.version, ExpiresAtMs: k.expiresAt}
}

func (r *run) checkKeys() {
	name := r.drawKey(pick(r, routes...))
	r.same(r.answer(&api.Get{Key: name}).GetKey(), r.keyValue(name))

	scan := &api.Scan{Prefix: pick(r, "", "{a}", "{a}k", "x"), Limit: pick(r, uint32(0), 1, 2)}
	got, want := new(api.ScanResult), new(api.ScanResult)
	for more := true; more; {
		page := r.answer(scan).GetScan()
		got.Keys, scan.After, more = append(got.Keys, page.Keys...), page.After, page.More
	}
	for _, name := range slices.Sorted(maps.Keys(r.model.keys)) {
		if strings.HasPrefix(name, scan.Prefix) {
			want.Keys = append(want.Keys, r.keyValue(name))
		}
	}
	r.same(got, want)
}

func (r *run) checkWatch() {
	r.marks = append(r.marks, watchMark{r.answer(&api.Changes{Prefix: true}).GetChanges().Position, len(r.model.changes)})
	mark := r.marks[len(r.marks)-1-min(pick(r, 0, 1, 4, 20), len(r.marks)-1)]
	missed := r.model.changes[mark.changes:]
	name, prefix, limit := r.drawKey(pick(r, routes...)), r.oneIn(2), pick(r, uint32(0), 1, 3)

	var changes []*api.Change
	for after := mark.position; ; {
		reply := r.answer(&api.Changes{Key: name, Prefix: prefix, After: new(after), Limit: limit})
		if reply.Error != nil {
			if reply.Error.Code != api.Code_CODE_TRUNCATED || len(missed) == 0 || r.at.Now-missed[0].at <= watchWindowMs {
				r.t.Fatalf("a watch inside the window got %v", reply.Error)
			}
			return
		}
		if len(reply.GetChanges().Changes) == 0 {
			break
		}
		changes, after = append(changes, reply.GetChanges().Changes...), reply.GetChanges().Position
	}

	got, want := new(api.ChangesResult), new(api.ChangesResult)
	last := mark.position
	for _, change := range changes {
		if change.Key.Version <= last {
			r.t.Fatalf("the versions do not rise in %v", changes)
		}
		last = change.Key.Version
		if change.Deleted {
			change.Key.Version = 0
		}
		got.Changes = append(got.Changes, change)
	}
	for _, change := range missed {
		if change.key == name || prefix && strings.HasPrefix(change.key, name) {
			want.Changes = append(want.Changes, &api.Change{Key: change.to.public(change.key), Deleted: change.deleted})
		}
	}
	// Within an entry, keys expire in no promised order.
	byKey := func(a, b *api.Change) int { return strings.Compare(a.Key.Key, b.Key.Key) }
	slices.SortStableFunc(got.Changes, byKey)
	slices.SortStableFunc(want.Changes, byKey)
	r.same(got, want)
}

func (r *run) checkStreams() {
	name := pick(r, routes...)
	s := r.model.streams[name]
	first := s.end - uint64(len(s.records))
	info := r.answer(&api.DescribeStream{Stream: name}).GetStream()
	info.MaxAgeMs, info.MaxBytes = 0, 0
	r.same(info, &api.StreamInfo{Stream: name, FirstOffset: first, End: s.end, Bytes: s.bytes(), Provenance: s.provenance.String()})

	read, from := &api.Read{Stream: name, Limit: pick(r, uint32(0), 2)}, first
	switch pick(r, "start", "offset", "time") {
	case "offset":
		from = rapid.Uint64Range(0, s.end).Draw(r.t, "offset")
		read.From = &api.Read_Offset{Offset: from}
	case "time":
		read.From = &api.Read_TimeMs{TimeMs: r.at.Now - pick(r, int64(0), 1, 100, 1000)}
		for from < s.end && s.records[from-first].TimeMs < read.GetTimeMs() {
			from++
		}
	}
	reply := r.answer(read)
	if from < first {
		r.same(&api.Error{Code: reply.Error.GetCode(), Offset: reply.Error.GetOffset()}, &api.Error{Code: api.Code_CODE_TRUNCATED, Offset: first})
		return
	}
	to := min(s.end, from+uint64(api.PageLimit(read.Limit)))
	r.same(reply.GetRead(), &api.ReadResult{Records: s.records[from-first : to-first], NextOffset: to, End: s.end, Provenance: s.provenance.String()})
}

func (r *run) checkQueues() {
	name, want := pick(r, queues...), new(api.QueueInfo)
	for _, j := range r.model.jobs {
		switch {
		case j.push.Queue != name:
		case j.dead:
			want.Dead++
		case j.lease != "":
			want.Leased++
		case j.readySince != 0:
			want.Ready++
		default:
			want.Waiting++
		}
	}
	r.same(r.answer(&api.DescribeQueue{Queue: name}).GetQueue(), want)
	if work := r.EstimateWork(&api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{effect(&api.Pop{Queue: name})}}); work != int(want.Ready) {
		r.t.Fatalf("Work is %d with %d ready", work, want.Ready)
	}

	var dead []*api.Job
	for list, more := (&api.ListDead{Queue: name, Limit: 2}), true; more; {
		page := r.answer(list).GetListDead()
		dead, list.After, more = append(dead, page.Jobs...), page.After, page.More
	}
	if !slices.EqualFunc(r.model.deadLetters(name), dead, modelJob.matches) {
		r.t.Fatalf("the dead letters are %v", dead)
	}
}

// useUp deletes the keys, finishes the jobs and lets all retention pass.
func (r *run) useUp() {
	const day = 24 * 60 * 60 * 1000
	r.settings.StreamRetentionMs = day
	r.pass(day)
	r.apply(&viewpb.Entry{Config: r.config()})
	for name := range r.model.keys {
		r.do(effect(&api.Delete{Key: name}))
	}
	for name, s := range r.model.streams {
		if s.own != nil && s.own.MaxAgeMs == 0 {
			r.do(effect(&api.Retain{Stream: name, MaxAgeMs: day}))
		}
	}
	finished := 0
	for _, name := range queues {
		r.do(effect(&api.Redrive{Queue: name, Limit: api.MaxPage}))
		for jobs := []*api.Job{nil}; len(jobs) > 0; finished += len(jobs) {
			jobs = r.do(effect(&api.Pop{Queue: name, Limit: api.MaxPage})).GetPop().Jobs
			for _, job := range jobs {
				r.do(effect(&api.Ack{Lease: job.Lease}))
			}
		}
	}
	if finished != len(r.model.jobs) {
		r.t.Fatalf("%d jobs were left, and the model has %d", finished, len(r.model.jobs))
	}
	r.pass(queue.LapseRetention.Milliseconds())
	r.settle()
	// These remember where offsets and positions have come to.
	if rows := r.rows(state.Meta, kv.ChangeLogs, stream.Heads, stream.Defaults); len(rows) > 0 {
		r.t.Fatalf("rows are left: %q", rows)
	}
}

func (r *run) replayElsewhere() {
	other := emptyPartition(r.t)
	flushed, crashes := 0, 0
	for i := 0; i < len(r.log); {
		if !sameOutcome(other.replay(r.log[i]), r.log[i]) {
			r.t.Fatalf("entry %d gave something else the second time", i)
		}
		i++
		if r.oneIn(20) {
			other.flush()
			flushed = i
		}
		if crashes < 3 && r.oneIn(20) {
			other.crash()
			i, crashes = flushed, crashes+1
		}
	}
	if other.store.Digest() != r.store.Digest() || !maps.Equal(other.rows(), r.rows()) {
		r.t.Fatalf("the same log has left different states")
	}
}
