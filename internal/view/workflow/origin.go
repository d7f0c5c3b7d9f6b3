package workflow

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A run's idempotency keys come from the origin of the step that has started it. So the origin must be the same when that step is
// repeated after a restore or a recovery, even if its run has taken more or fewer steps on the way there. As with a call's key,
// the step's number plays no part. The origin has a label, and says how many steps with that label have started runs before.
//
// The label is a hash of the step's name, of which branch it is in at each level, and of its child's id if it starts a child.
// Steps with one label follow each other, so their order is the same in every history. If two hashes collide, their
// steps are counted together, and still have origins of their own.

// labelBytes is the size of a label on the run's tape.
const labelBytes = 8

// stepLabel takes what a step has in common with its event.
func stepLabel(kind api.StepKind, name string, place *api.Place, sent []*api.Effect) uint64 {
	sum := fnv.New64a()
	for level := range strings.SplitAfterSeq(place.Branch, "/") {
		_, index, _ := strings.Cut(level, ".")
		sum.Write([]byte(index))
	}
	sum.Write([]byte{0})
	sum.Write([]byte(name))
	if kind == api.StepKind_STEP_KIND_CHILD && len(sent) > 0 {
		sum.Write([]byte{0})
		sum.Write([]byte(sent[0].GetStart().GetRunId()))
	}
	return sum.Sum64()
}

func (r *run) stepOrigin(step *api.Step) []byte {
	return r.origin(stepLabel(step.Kind, step.Name, step.Place, step.Sent), step.Place)
}

// origin names a step that is not recorded yet. It begins with the run's incarnation.
func (r *run) origin(label uint64, place *api.Place) []byte {
	origin := append(r.tx.Scratch(len(r.Incarnation)+labelBytes+binary.MaxVarintLen32+len(place.Branch)), r.Incarnation...)
	if !r.NamedOrigins { // The run began in format 5 or before, and a lost history may have used these.
		return append(binary.BigEndian.AppendUint32(origin, place.Number), place.Branch...)
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(origin, label), r.startsWith(label))
}

func (r *run) startsWith(label uint64) (n uint64) {
	if r.StartLabels == nil {
		return 0
	}
	for piece := range r.piecesBackward(r.StartLabels) {
		for earlier := range slices.Chunk(piece, labelBytes) {
			if binary.BigEndian.Uint64(earlier) == label {
				n++
			}
		}
	}
	return n
}

// countStart is for a step that has just been recorded, and may have started a run.
func (r *run) countStart(label uint64) {
	if !r.NamedOrigins {
		return
	}
	if r.StartLabels == nil {
		r.StartLabels = new(pb.Tape)
	}
	r.extendTape(r.StartLabels, binary.BigEndian.AppendUint64(nil, label))
}

// startsRun tells whether any of the effects may start a run whose keys come from the step's origin.
func startsRun(effects []*api.Effect) bool {
	return slices.ContainsFunc(effects, func(e *api.Effect) bool { return idToStart(e) != "" })
}
