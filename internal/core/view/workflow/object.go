package workflow

import (
	"bytes"
	"slices"
	"unsafe"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run is an object while it is held or ready, and a row while it sleeps and once it has ended. So it is encoded once for
// each time that it wakes, and not for each step. Its row in HeldRuns is written only if a flush or a scan finds it held.
//
// An operation works on a draft, which it is free to give up. open and keep copy the header between the two, and
// keep adds to the object's bytes only what the draft has changed. journal/design/run-objects.md has the alternatives.
var runs = state.NewKind[runObject](Runs, state.ByName, nil).Living(state.Life[runObject]{
	Phase: (*runObject).phase,
	Index: state.Index[runObject]{Table: HeldRuns, Number: func(v *runObject) uint64 { return v.lease }},
})

// runObject has the fields of pb.Run that most runs use, and the others encoded.
type runObject struct {
	createdAtMs, scheduledMs, endedAtMs, expiresAtMs, keptSinceMs int64
	news, lease, epoch, lossSeen                                  uint64
	steps, next, version, newestVersion, holderVersion            uint32
	// status is that of the ending.
	status api.RunStatus
	flags  runFlags

	workflow, fairnessKey                    string
	incarnation, inputDigest, ticket, result []byte
	input, history, signalKeys               tape
	step                                     openStep
	// rare is an encoded pb.Run with whatever has no place above.
	rare []byte
	// room is where its next bytes go.
	room []byte
	// indexed spares a load from working it out, unless it is zero.
	indexed indexState
}

type runFlags uint32

const (
	isWanted runFlags = 1 << iota
	hasBegun
	isFromBacklog
	hasNamedOrigins
	hasPlainEnding
	hasPlainStep
	stepIsRemote
	stepIsRelative
)

// holderOpensCalls lies above the status, with which the flags share a word of the sum.
const holderOpensCalls runFlags = 1 << 16

func (f runFlags) when(set bool) runFlags {
	if set {
		return f
	}
	return 0
}

func (v *runObject) has(f runFlags) bool { return v.flags&f != 0 }

// tape is a pb.Tape.
type tape struct {
	tail   []byte
	chunks chunkRange
}

type chunkRange struct {
	number, bytes uint64
	first, end    uint32
}

func (t *tape) open(to *pb.Tape) {
	to.Tail = slices.Clip(t.tail)
	to.Number, to.ChunkBytes, to.First, to.End = t.chunks.number, t.chunks.bytes, t.chunks.first, t.chunks.end
}

func (k *keeper) chunks(kept *chunkRange, t *pb.Tape) {
	if now := (chunkRange{t.Number, t.ChunkBytes, t.First, t.End}); *kept != now {
		*kept, k.sum = now, k.sum.Of(now.number, now.bytes, pair(now.first, now.end))
	}
}

// openStep is a pb.Open that isPlain.
type openStep struct {
	name, signal, lastError                        string
	wakeAtMs                                       int64
	beganInTerm, stayEpoch, request, recovered     uint64
	number, attempts, version, reservedBytes, site uint32
	kind                                           api.StepKind
}

func isPlain(o *pb.Open) bool {
	s := o.Step
	return s.Place.Branch == "" && s.ChildRunId == "" && s.ChildUid == "" && len(s.Sources) == 0 && !s.Compensating && !s.NotBegun && !s.Overdue &&
		o.Refusal == nil && o.Doubt == nil && !o.Compensating && !o.Doubtful && o.NeededBytes == 0 &&
		o.Probe|o.LostUnder|o.LostAt == 0 && o.BeganMs|o.UndecidedUntilMs == 0
}

func (v *runObject) phase() state.Phase {
	switch {
	case v.endedAtMs != 0:
		return state.Retired
	case v.lease != 0, len(v.ticket) > 0, v.has(stepIsRemote):
		return state.Active
	}
	return state.Resting
}

// draft is a pb.Run with the messages that it usually points to, so that opening an object allocates nothing.
type draft struct {
	pb.Run
	parts struct {
		input, history, signalKeys pb.Tape
		opens                      [1]*pb.Open
		open                       pb.Open
		step                       api.OpenStep
		place                      api.Place
		ending                     pb.Ending
	}
}

// prepare makes an empty run of a zero draft.
func (d *draft) prepare() {
	d.Input, d.History, d.SignalKeys, d.Open = &d.parts.input, &d.parts.history, &d.parts.signalKeys, d.parts.opens[:0]
}

// open fills a draft that is empty.
func (v *runObject) open(d *draft) {
	if len(v.rare) > 0 {
		state.Decode(v.rare, &d.Run)
	}
	v.openHeader(&d.Run)
	v.input.open(d.Input)
	v.history.open(d.History)
	v.signalKeys.open(d.SignalKeys)
	if v.has(hasPlainEnding) {
		d.Ending = &d.parts.ending
		d.Ending.Status, d.Ending.Result = v.status, v.result
	}
	if v.has(hasPlainStep) {
		o, s, from := &d.parts.open, &d.parts.step, &v.step
		d.Open, o.Step, s.Place = append(d.Open, o), s, &d.parts.place
		s.Place.Number, s.Name, s.Kind, s.Signal = from.number, from.name, from.kind, from.signal
		s.Attempts, s.LastError = from.attempts, from.lastError
		s.WakeAtMs, s.Version, s.Remote = from.wakeAtMs, from.version, v.has(stepIsRemote)
		o.ReservedBytes, o.Site, o.Request, o.Recovered = from.reservedBytes, from.site, from.request, from.recovered
		o.BeganInTerm, o.StayEpoch, o.Relative = from.beganInTerm, from.stayEpoch, v.has(stepIsRelative)
	}
}

func (v *runObject) openHeader(r *pb.Run) {
	r.CreatedAtMs, r.ScheduledMs = v.createdAtMs, v.scheduledMs
	r.EndedAtMs, r.ExpiresAtMs, r.KeptSinceMs = v.endedAtMs, v.expiresAtMs, v.keptSinceMs
	r.News, r.Lease, r.Epoch, r.LossSeen = v.news, v.lease, v.epoch, v.lossSeen
	r.Steps, r.Next = v.steps, v.next
	r.Version, r.NewestVersion, r.HolderVersion = v.version, v.newestVersion, v.holderVersion
	r.Wanted, r.Begun, r.FromBacklog, r.NamedOrigins = v.has(isWanted), v.has(hasBegun), v.has(isFromBacklog), v.has(hasNamedOrigins)
	r.HolderOpensCalls = v.has(holderOpensCalls)
	r.Workflow, r.FairnessKey = v.workflow, v.fairnessKey
	r.Incarnation, r.InputDigest, r.Ticket = v.incarnation, v.inputDigest, v.ticket
}

// keep makes the object say what a run does, and sums up the change.
func (v *runObject) keep(tx *state.Tx, r *pb.Run) state.Sum {
	k := &keeper{room: v.room}
	v.createdAtMs, v.scheduledMs = r.CreatedAtMs, r.ScheduledMs
	v.endedAtMs, v.expiresAtMs, v.keptSinceMs = r.EndedAtMs, r.ExpiresAtMs, r.KeptSinceMs
	v.news, v.lease, v.epoch, v.lossSeen = r.News, r.Lease, r.Epoch, r.LossSeen
	v.steps, v.next = r.Steps, r.Next
	v.version, v.newestVersion, v.holderVersion = r.Version, r.NewestVersion, r.HolderVersion
	v.flags = isWanted.when(r.Wanted) | hasBegun.when(r.Begun) | isFromBacklog.when(r.FromBacklog) | hasNamedOrigins.when(r.NamedOrigins) |
		holderOpensCalls.when(r.HolderOpensCalls)
	k.text(&v.workflow, r.Workflow)
	k.text(&v.fairnessKey, r.FairnessKey)
	k.bytes(&v.incarnation, r.Incarnation)
	k.bytes(&v.inputDigest, r.InputDigest)
	k.bytes(&v.ticket, r.Ticket)
	k.bytes(&v.input.tail, r.Input.Tail)
	k.bytes(&v.signalKeys.tail, r.SignalKeys.Tail)
	k.growing(&v.history.tail, r.History.Tail)
	k.chunks(&v.input.chunks, r.Input)
	k.chunks(&v.signalKeys.chunks, r.SignalKeys)
	k.chunks(&v.history.chunks, r.History)
	if e := r.Ending; e != nil && e.Failure == nil && !e.HasCompensations && !e.BetweenSteps && len(e.PassedOn)+len(e.GivenNames) == 0 && e.UndoError == nil {
		v.flags, v.status = v.flags|hasPlainEnding, e.Status
		k.bytes(&v.result, e.Result)
	} else {
		v.status, v.result = 0, nil
	}
	if len(r.Open) == 1 && isPlain(r.Open[0]) {
		v.keepStep(k, r.Open[0])
	} else {
		v.step = openStep{}
	}
	v.keepRare(tx, k, r)
	v.room = k.room
	return k.sum.Of(
		mix(uint64(v.createdAtMs), uint64(v.scheduledMs), uint64(v.endedAtMs), uint64(v.expiresAtMs)),
		mix(uint64(v.keptSinceMs), v.news, v.lease, v.epoch),
		mix(v.lossSeen, pair(v.steps, v.next), pair(v.version, v.newestVersion), pair(v.holderVersion, uint32(v.status)<<8|uint32(v.flags))))
}

// keepIndexState follows keep. It leaves out a state with the name of a step, which lies in the draft's memory.
func (v *runObject) keepIndexState(s *indexState) {
	if s.flow.step != "" {
		v.indexed = indexState{}
		return
	}
	v.indexed = *s
	v.indexed.flow.workflow = v.workflow
}

func (v *runObject) keepStep(k *keeper, o *pb.Open) {
	to, s := &v.step, o.Step
	v.flags |= hasPlainStep | stepIsRemote.when(s.Remote) | stepIsRelative.when(o.Relative)
	k.text(&to.name, s.Name)
	k.text(&to.signal, s.Signal)
	k.text(&to.lastError, s.LastError)
	to.number, to.kind, to.wakeAtMs, to.attempts, to.version = s.Place.Number, s.Kind, s.WakeAtMs, s.Attempts, s.Version
	to.reservedBytes, to.site, to.request, to.recovered = o.ReservedBytes, o.Site, o.Request, o.Recovered
	to.beganInTerm, to.stayEpoch = o.BeganInTerm, o.StayEpoch
	k.sum = k.sum.Of(
		mix(uint64(to.wakeAtMs), to.beganInTerm, to.stayEpoch, to.request),
		mix(to.recovered, pair(to.number, to.version), pair(to.reservedBytes, to.site), pair(to.attempts, uint32(to.kind))))
}

// keepRare encodes what is left of a run without the fields that the object has taken. So a new field of pb.Run needs no code here.
func (v *runObject) keepRare(tx *state.Tx, k *keeper, r *pb.Run) {
	input, history, signalKeys, ending, open := r.Input, r.History, r.SignalKeys, r.Ending, r.Open
	noRun.openHeader(r)
	r.Input, r.History, r.SignalKeys = nil, nil, nil
	if v.has(hasPlainEnding) {
		r.Ending = nil
	}
	if v.has(hasPlainStep) || len(open) == 0 {
		r.Open = nil
	}
	var rare []byte
	if !isZero(r) {
		rare = tx.Encode(r)
	}
	if len(rare)+len(v.rare) > 0 && !bytes.Equal(rare, v.rare) {
		v.rare, k.sum = bytes.Clone(rare), k.sum.Bytes(rare)
	}
	v.openHeader(r)
	r.Input, r.History, r.SignalKeys, r.Ending, r.Open = input, history, signalKeys, ending, open
}

var noRun runObject

var zeroRun [unsafe.Sizeof(pb.Run{})]byte

// isZero looks at a hundred fields in the time that a few would take. It may be false of a run that has an empty encoding.
func isZero(r *pb.Run) bool { return *(*[len(zeroRun)]byte)(unsafe.Pointer(r)) == zeroRun }
