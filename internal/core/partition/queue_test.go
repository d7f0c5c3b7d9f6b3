package partition_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func (d *desk) overloaded(tag uint64) bool {
	reply := new(api.Reply)
	return d.answers[tag] != nil && reply.UnmarshalVT(d.answers[tag].Reply) == nil && reply.Error.GetCode() == api.Code_CODE_OVERLOADED
}

func finish() *api.Command {
	return only(&api.Effect{Kind: &api.Effect_Finish{Finish: &api.Finish{Hold: &api.Hold{RunId: "run", Epoch: 1}, Outcome: &api.Finish_Result{}}}})
}

func renewal() *api.Command {
	return only(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{Worker: "w", Workflows: []string{"f"}, LeaseMs: 3000}}})
}

// jam fills the entries that may be in flight while the disk stands still, and returns a push that has to wait.
func (d *desk) jam() (waiting uint64) {
	for last := uint64(0); last != d.p.Status().LastIndex; d.now += 10 * time.Millisecond {
		last, waiting = d.p.Status().LastIndex, d.send(push())
	}
	return waiting
}

// from gives a command a session other than the desk's usual one.
func (d *desk) from(client byte, cmd *api.Command) *api.Command {
	cmd.Id = &api.RequestId{Session: bytes.Repeat([]byte{client}, api.SessionBytes), Number: d.tags + 1, FirstSentMs: d.Wall().UnixMilli()}
	return cmd
}

func TestASlowLineRefusesOnlyItsOwnClient(t *testing.T) {
	d := newDesk(t)
	waiting := d.jam()

	d.now += 500 * time.Millisecond
	want(t, "refused after a short delay", d.overloaded(d.send(push())), false)
	d.now += time.Second
	want(t, "refused after a long delay", d.overloaded(d.send(push())), true)
	for _, cmd := range []*api.Command{renewal(), finish(), d.from(2, push())} {
		want(t, "another line is refused", d.overloaded(d.send(cmd)), false)
	}
	d.commit()
	next := d.send(push())
	d.commit()
	if d.reply(waiting) == nil || d.reply(next) == nil {
		t.Fatal("the partition did not recover")
	}
}

func TestFloodsLeaveRoomForOthersAndAreOvertaken(t *testing.T) {
	d := newDesk(t)
	var last uint64
	for client := range byte(3) {
		for tag := d.send(d.from(2+client, push())); !d.overloaded(tag); tag = d.send(d.from(2+client, push())) {
			last = tag
		}
	}
	others := []uint64{d.send(d.from(2, renewal())), d.send(d.from(2, finish())), d.send(push())}
	for d.answers[last] == nil {
		d.commit()
	}
	for _, tag := range others {
		want(t, "refused", d.overloaded(tag), false)
		want(t, "entries ahead of the floods' end", d.answers[tag].Index+10 < d.answers[last].Index, true)
	}
}

func TestManyRenewalsOvertakeManyClients(t *testing.T) {
	const clients, rounds, workers = 2000, 12, 50
	d := newDesk(t)
	d.jam()
	var pushed, renewed uint64
	for i := range clients * rounds {
		cmd := d.from(2, push())
		binary.BigEndian.PutUint16(cmd.Id.Session, uint16(i%clients))
		pushed = d.send(cmd)
	}
	for range workers {
		renewed = d.send(renewal())
	}
	d.commit()
	want(t, "both were applied", d.reply(renewed) != nil && d.reply(pushed) != nil, true)
	want(t, "entries ahead of the clients' end", d.answers[renewed].Index+10 < d.answers[pushed].Index, true)
}

func TestRunsGetMostOfACrowdedEntryButNotAll(t *testing.T) {
	d := newDesk(t)
	var steps, pushes []uint64
	for range 10_000 {
		steps, pushes = append(steps, d.send(finish())), append(pushes, d.send(push()))
	}
	d.commit()
	end, pushed := d.answers[steps[len(steps)-1]].Index, 0
	for _, tag := range pushes {
		if d.answers[tag].Index <= end {
			pushed++
		}
	}
	if pushed < 3000 || pushed > 6000 {
		t.Fatalf("%d pushes went in beside 10,000 commands of runs", pushed)
	}
}

func TestCommandsOfOneEntryKeepTheirOrder(t *testing.T) {
	d := newDesk(t)
	d.jam()
	var tags []uint64
	for _, client := range []byte{2, 3, 2, 2, 3} {
		tags = append(tags, d.send(d.from(client, only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}}))))
	}
	d.commit()
	version := func(tag uint64) uint64 { return d.reply(tag).Results[0].GetPut().GetVersion() }
	want(t, "in order", slices.IsSortedFunc(tags, func(a, b uint64) int { return cmp.Compare(version(a), version(b)) }), true)
}

func TestParkedReadsKeepOutNoOthers(t *testing.T) {
	d := newDesk(t)
	read := func(waitMs uint32) uint64 {
		q := &api.Query{Namespace: "test", WaitMs: waitMs, Consistency: api.Consistency_CONSISTENCY_HINT}
		q.Kind = &api.Query_Read{Read: &api.Read{Stream: "empty"}}
		return d.ask(q)
	}
	for parked := 0; !d.overloaded(read(30_000)); parked++ {
		if parked > 1<<20 {
			t.Fatal("parked reads have no bound")
		}
	}
	if d.reply(read(0)) == nil {
		t.Fatal("a read that need not wait got no answer")
	}
}

// Each has 120 KiB on the wire, and twelve times that once it is decoded.
func emptyRecords() *api.Command {
	effect := &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: make([][]byte, api.MaxAppendRecords)}}}
	cmd := only(effect)
	cmd.Effects = slices.Repeat(cmd.Effects, 15)
	return cmd
}

func TestCommandsOfManyFieldsCountByThoseAndHoldUpNoSmallOne(t *testing.T) {
	d := newDesk(t)
	d.jam()
	var heavy []uint64
	for client := range byte(100) {
		if tag := d.send(d.from(2+client, emptyRecords())); !d.overloaded(tag) {
			heavy = append(heavy, tag)
		}
	}
	want(t, "no more than 64 MiB are queued", len(heavy)*15*api.MaxAppendRecords*24 <= 64<<20, true)
	small := d.send(d.from(200, push()))
	want(t, "the small one is refused", d.overloaded(small), false)
	d.commit()
	want(t, "it goes with the first", d.answers[small].Index, d.answers[heavy[0]].Index)
	want(t, "the others keep their order", d.answers[heavy[1]].Index, d.answers[heavy[0]].Index+1)
}

// crowdedWithLargePuts has a hundred clients of one namespace each send a large put to a partition that is jammed.
func crowdedWithLargePuts(d *desk) (largePut func(client byte, namespace string) (tag uint64)) {
	largePut = func(client byte, namespace string) uint64 {
		cmd := d.from(client, only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k", Value: make([]byte, api.MaxValueBytes)}}}))
		cmd.Namespace = namespace
		return d.send(cmd)
	}
	d.jam()
	for client := range byte(100) {
		largePut(2+client, "crowd")
	}
	return largePut
}

func TestACrowdOfOneNamespaceLeavesRoomForAnothersLargeCommand(t *testing.T) {
	d := newDesk(t)
	largePut := crowdedWithLargePuts(d)
	want(t, "one more of the crowd is refused", d.overloaded(largePut(200, "crowd")), true)
	want(t, "the other is refused", d.overloaded(largePut(201, "other")), false)
}

func TestAQueueKeepsToWhatItsNodeHasLeft(t *testing.T) {
	d := newDesk(t)
	d.p.LimitQueue(0)
	largePut := crowdedWithLargePuts(d)
	want(t, "no more than 4 MiB are queued", d.p.QueuedBytes() <= 4<<20, true)
	want(t, "another namespace is refused", d.overloaded(largePut(201, "other")), false)
	want(t, "a renewal is refused", d.overloaded(d.send(renewal())), false)
}

type door struct{ open bool }

func (d *door) Admit(int) bool       { return d.open }
func (d *door) MayQueue(string) bool { return true }

func TestSmallCommandsGoOnWhileALargeOneWaitsForAdmission(t *testing.T) {
	d, node := newDesk(t), new(door)
	d.p.AdmitWith(node)
	large := d.send(d.from(2, only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "large", Value: make([]byte, 100<<10)}}})))
	small := d.send(push())
	d.commit()
	want(t, "the small one is answered", d.answers[small] != nil, true)
	want(t, "the large one is answered", d.answers[large] != nil, false)
	want(t, "namespaces with heavy commands", len(d.p.HeavyQueued()), 1)
	node.open = true
	d.commit()
	want(t, "the large one is answered once admitted", d.answers[large] != nil, true)
	want(t, "namespaces with heavy commands at the end", len(d.p.HeavyQueued()), 0)
}

func TestWorkThatHasBegunIsNotRefusedForItsDelay(t *testing.T) {
	d := newDesk(t)
	d.jam()
	for range 2 {
		for _, cmd := range []*api.Command{renewal(), finish()} {
			want(t, "refused", d.overloaded(d.send(cmd)), false)
		}
		d.now += 2 * time.Second
	}
}
