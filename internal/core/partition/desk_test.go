package partition_test

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// desk is a partition of one replica, whose clock and disk move only when a test says so. The
// simulator covers many replicas and partitions; these tests are about what a leader does and when.
type desk struct {
	t       *testing.T
	p       *partition.Partition
	now     time.Duration
	work    []func()
	leading bool
	tags    uint64
	answers map[uint64]*api.Answer
	// relayed are the batches that it has sent, none of which is answered unless a test calls its receipt.
	relayed  [][]byte
	receipts []func(*api.Error)
	// glance is how much time passes at each look at the clock.
	glance time.Duration
}

func newDesk(t *testing.T) *desk { return newDeskOf(t, 1, &api.Partition{Id: 1, SlotEnd: api.Slots}) }

func newDeskOf(t *testing.T, id uint32, partitions ...*api.Partition) *desk {
	return openDesk(t, replica.Config{Group: id}, partitions...)
}

func openDesk(t *testing.T, cfg replica.Config, partitions ...*api.Partition) *desk {
	d := openUnledDesk(t, cfg, partitions...)
	for !d.leading {
		d.pass(replica.TickInterval)
	}
	d.pass(time.Second)
	return d
}

func openUnledDesk(t *testing.T, cfg replica.Config, partitions ...*api.Partition) *desk {
	return foundDesk(t, format.Newest, cfg, partitions...)
}

func foundDesk(t *testing.T, first uint32, cfg replica.Config, partitions ...*api.Partition) *desk {
	d, fs := &desk{t: t, answers: map[uint64]*api.Answer{}}, cmp.Or[vfs.FS](cfg.FS, vfs.NewMem())
	layout := &api.Layout{Version: 1, Settings: api.DefaultSettings(), Partitions: partitions}
	err := replica.Found(fs, "p", 1, []uint32{1}, first)
	if err == nil {
		settle := func(o *replica.Offspring) error {
			born, err := o.Settle(replica.Config{Group: cfg.Group + 1, Node: 1, FS: fs, Dir: "child"})
			born.Close()
			return err
		}
		cfg.Node, cfg.FS, cfg.Dir, cfg.Deliver = 1, fs, "p", settle
		d.p, err = partition.Open(cfg, d, layout)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if d.leading {
			d.commit()
		}
		d.p.Close()
	})
	return d
}

func (d *desk) Wall() time.Time                 { return time.Unix(1_800_000_000, 0).Add(d.now) }
func (d *desk) Send(uint32, *replicapb.Message) {}
func (d *desk) Leading(leading bool)            { d.leading = leading }
func (d *desk) Go(work, done func())            { d.work = append(d.work, work, done) }

func (d *desk) Mono() time.Duration {
	d.now += d.glance
	return d.now
}

func (d *desk) Relay(_ uint32, batch []byte, done func(*api.Error)) {
	d.relayed, d.receipts = append(d.relayed, batch), append(d.receipts, done)
}

func (d *desk) Answer(answers []*api.Answer) {
	for _, answer := range answers {
		d.answers[answer.Tag] = proto.CloneOf(answer)
	}
}

func (d *desk) advance() time.Duration {
	for {
		wait, err := d.p.Advance()
		if err != nil {
			d.t.Fatal(err)
		}
		if wait > 0 {
			return wait
		}
	}
}

// runWork lets the disk do all that has been asked of it so far.
func (d *desk) runWork() {
	work := d.work
	d.work = nil
	for _, fn := range work {
		fn()
	}
}

func (d *desk) runNextWork() {
	next := d.work[0]
	d.work = d.work[1:]
	next()
}

// commit lets the disk work, and as much time pass as the leader needs to empty its queue.
func (d *desk) commit() {
	for wait := d.advance(); len(d.work) > 0 || wait < replica.TickInterval; wait = d.advance() {
		if len(d.work) == 0 {
			d.now += wait
		}
		d.runWork()
	}
}

func (d *desk) pass(span time.Duration) {
	for end := d.now + span; d.now < end; {
		d.now += replica.TickInterval
		d.p.Tick()
		d.commit()
	}
}

func (d *desk) submit(call *api.Call) (tag uint64) {
	d.tags++
	call.Tag = d.tags
	d.p.Submit(partition.Decode(d, call))
	d.advance()
	return call.Tag
}

func (d *desk) send(cmd *api.Command) (tag uint64) {
	cmd.Namespace = cmp.Or(cmd.Namespace, "test")
	if cmd.Id == nil {
		cmd.Id = &api.RequestId{Session: bytes.Repeat([]byte{1}, api.SessionBytes), Number: d.tags + 1, FirstSentMs: d.Wall().UnixMilli()}
	}
	if err := cmd.Address(func() string { return "any" }); err != nil {
		d.t.Fatal(err)
	}
	return d.submit(&api.Call{Command: api.Encode(cmd)})
}

func (d *desk) ask(q *api.Query) (tag uint64) {
	q.Address()
	return d.submit(&api.Call{Query: api.Encode(q)})
}

// reply is nil while there is no answer.
func (d *desk) reply(tag uint64) *api.Reply {
	d.t.Helper()
	answer, reply := d.answers[tag], new(api.Reply)
	if answer == nil {
		return nil
	}
	if err := reply.UnmarshalVT(answer.Reply); err != nil || reply.Error != nil {
		d.t.Fatalf("call %d: %v, %v", tag, reply.Error, err)
	}
	return reply
}

func (d *desk) refusal(tag uint64) *api.Error {
	d.t.Helper()
	var reply api.Reply
	if answer := d.answers[tag]; answer == nil || reply.UnmarshalVT(answer.Reply) != nil {
		d.t.Fatalf("call %d has no answer", tag)
	}
	return reply.Error
}

func (d *desk) jobs(tag uint64) int {
	d.t.Helper()
	if reply := d.reply(tag); reply != nil {
		return len(reply.Results[0].GetPop().GetJobs())
	}
	return unanswered
}

const unanswered = -1

func push() *api.Command {
	return only(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q"}}})
}

func pop(wait time.Duration) *api.Command {
	return &api.Command{WaitMs: uint32(wait.Milliseconds()), Effects: []*api.Effect{{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q"}}}}}
}

func want[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func only(effect *api.Effect) *api.Command { return &api.Command{Effects: []*api.Effect{effect}} }

func (d *desk) do(effect *api.Effect) *api.Result {
	tag := d.send(only(effect))
	d.commit()
	return d.reply(tag).Results[0]
}
