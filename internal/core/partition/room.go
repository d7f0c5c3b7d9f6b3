package partition

import (
	"math"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// While a group's disks are nearly full, its leader logs only the work that bears that shortage (see api.Shortage), and at a
// pace (room_pace.go). journal/design/full-disks.md has the reasons.

// heldLookEvery is how often a leader looks whether there is room for the deadlines that are held. That takes no entry.
const heldLookEvery = 200 * time.Millisecond

// stampShortage tells an entry what its due rows may do.
func (l *leader) stampShortage(b *batch) {
	shortage := l.shortageFor(ofDeadlines)
	if shortage == api.NoShortage {
		return
	}
	b.entry.ShortOfRoom = l.Format() >= 12
	if l.Format() >= 14 {
		b.entry.Shortage = uint32(shortage)
	}
	b.short, b.paced = true, shortage < api.AheadOfPace
}

// untilHeldDeadlines is how long the deadlines that the last entry has held back can do without another look.
func (l *leader) untilHeldDeadlines() time.Duration {
	due, held := l.views.NextHeldDeadline(l.shortageFor(ofDeadlines))
	if !held {
		return math.MaxInt64
	}
	now := time.UnixMicro(l.Now().Time)
	return time.UnixMilli(min(due, now.Add(heldLookEvery).UnixMilli())).Sub(now)
}

// refuseForRoom turns away what the disks have no room for, here or where a step would send it.
func (l *leader) refuseForRoom(r *Request) bool {
	var refusal *api.Error
	if r.account = unpaced; l.shortageFor(unpaced) != api.NoShortage {
		bears := l.bears(r)
		if r.account = l.accountOf(r, bears); min(bears, api.TotalShortage) < l.shortageFor(r.account) {
			refusal = l.errDiskFull()
		}
		if refusal != nil && bears >= api.TotalShortage {
			refusal.Message = "this request must wait its turn, so send it again: " + refusal.Message
		}
	} else if len(l.courier.full) > 0 && r.command.GetStep() != nil {
		refusal = l.refusalElsewhere(r.command)
	}
	if refusal != nil {
		l.refuse(r, refusal)
	}
	return refusal != nil
}

func (l *leader) errDiskFull() *api.Error {
	_, node := l.Shortage()
	refusal := api.Errorf(api.Code_CODE_OVERLOADED,
		"partition %d takes no more data, since the disk of node %d is nearly full: delete data, grow the disk or add nodes", l.id, node)
	refusal.DiskFull, refusal.LeaderCommits = true, !l.CutOff()
	return refusal
}

func (l *leader) bears(r *Request) api.Shortage {
	if !r.isRelay {
		return l.views.Bears(r.command)
	}
	var batch viewpb.RelayBatch
	if batch.UnmarshalVTUnsafe(r.body) != nil || len(batch.Messages) == 0 { // An empty one asks whether there is room again.
		return api.NoShortage
	}
	worst := api.AheadOfPace
	for _, message := range batch.Messages {
		worst = min(worst, view.MessageBears(message))
	}
	// Messages come in order, so the data that was on its way when the disks filled would hold up all that could make room.
	// It gets the leeway, and all but the reserve if it is seen to do so.
	switch {
	case batch.HoldsUp:
		return max(worst, api.SevereShortage)
	case batch.Draining:
		return max(worst, api.MildShortage)
	}
	return worst
}

func needsNoRoom(message *viewpb.RelayMessage) bool {
	return view.MessageBears(message) >= api.TotalShortage
}

// withinRoom judges an entry's requests again, since the disks or the pace may have changed while they were queued.
func (l *leader) withinRoom(taken []*Request) []*Request {
	return slices.DeleteFunc(taken, func(r *Request) bool {
		if l.refuseForRoom(r) {
			l.turns.settled(r)
			return true
		}
		l.charge(r.account, r.weight)
		return false
	})
}

// awaitsRoom keeps a poll parked that would find work, and has the leader look at its line again.
func (l *leader) awaitsRoom(r *Request) bool {
	shortage := l.shortageFor(ofPolls)
	waits := shortage != api.NoShortage && r.command.Bears() < shortage
	if waits {
		l.promising = append(l.promising, r.topic)
	}
	return waits
}

// refusalElsewhere is for a step that would send data to a partition whose disks are nearly full.
func (l *leader) refusalElsewhere(cmd *api.Command) *api.Error {
	for _, effect := range slices.Concat(cmd.Effects, cmd.Step.Sent) {
		if effect.Bears() != api.NoShortage || effect.GetTag() != nil || effect.GetAnswerUpdate() != nil {
			continue
		}
		if full := l.courier.fullAt(api.RouteSlot(cmd.Namespace, effect.Route())); full != nil {
			if len(l.heldUp) >= heldUpRuns || l.heldUp == nil {
				l.heldUp = map[runName]uint32{}
			}
			l.heldUp[runName{strings.Clone(cmd.Namespace), strings.Clone(cmd.Step.Hold.GetRunId())}] = full.to.Slot
			return &api.Error{Code: api.Code_CODE_OVERLOADED, Message: full.why, DiskFull: true, LeaderCommits: !l.CutOff()}
		}
	}
	return nil
}

// heldUpRuns bounds the runs that a leader remembers for their descriptions. A step that is refused soon comes again.
const heldUpRuns = 1 << 14

type runName struct{ namespace, id string }

// describeRoom says in a run's description whose disks refuse its steps.
func (l *leader) describeRoom(namespace string, run *api.RunInfo) {
	if run.Status != api.RunStatus_RUN_STATUS_RUNNING && run.Status != api.RunStatus_RUN_STATUS_READY {
		return
	}
	if shortage, _ := l.Shortage(); shortage != 0 {
		run.DiskFull = l.errDiskFull().Message
	} else if slot, held := l.heldUp[runName{namespace, run.RunId}]; held && l.courier.fullAt(slot) != nil {
		run.DiskFull = l.courier.fullAt(slot).why
	}
}

// fullPartition is one that has refused a batch for want of room, and has not said since that it has room again.
type fullPartition struct {
	to    *api.Partition
	why   string
	askAt time.Duration
}

// fullAt is nil unless a slot's partition is known to be full.
func (c *courier) fullAt(slot uint32) *fullPartition {
	for _, full := range c.full {
		if full.to.Slot <= slot && slot < full.to.SlotEnd {
			return full
		}
	}
	return nil
}

func (c *courier) noteFull(to *api.Partition, refusal *api.Error) {
	if c.fullAt(to.Slot) == nil {
		c.full = append(c.full, &fullPartition{to: to, why: refusal.Message, askAt: c.host.Mono() + askForRoomEvery})
	}
}

const askForRoomEvery = time.Second

// askForRoom sends each full partition an empty batch now and then, which that takes once it has room.
func (c *courier) askForRoom(now time.Duration) {
	for _, full := range c.full {
		if now < full.askAt {
			continue
		}
		full.askAt = now + askForRoomEvery
		c.host.Relay(full.to.Slot, api.Encode(c.newBatch(full.to)), func(err *api.Error) {
			if err == nil || err.Code == api.Code_CODE_MOVED {
				c.full = slices.DeleteFunc(c.full, func(other *fullPartition) bool { return other == full })
			}
		})
	}
}
