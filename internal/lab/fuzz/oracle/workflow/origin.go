package workflow

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// A run's idempotency keys come from the origin of the step that has started it. So the origin must be the same when that step is
// repeated after a restore or a recovery, even if its run has taken more or fewer steps on the way there. As with a call's key,
// the step's number plays no part. The origin has a label, and says how often steps with that label have started the same id before.
//
// The label is a hash of the step's name, and of which branch it is in at each level. Steps with one label follow each other,
// so their order is the same in every history.
//
// The run keeps a mark for each start: a group, which stands for the label and the site, and then the hash of the id. Home cannot
// know which ids a visit will start, so it gives the site the whole group. If two hashes collide, their starts are counted
// together, and still have origins of their own.

const (
	// markBytes is the size of a mark on the run's tape.
	markBytes = 8
	// fromOutbox stands for the site of the starts that a step sends, a child's among them.
	fromOutbox uint32 = api.Slots
	// maxStartedBefore bounds what a request carries. A larger group's starts are counted together, whatever their ids.
	maxStartedBefore = 1024
)

func stepLabel(name string, place *api.Place) uint64 {
	sum := fnv.New64a()
	for level := range strings.SplitAfterSeq(place.Branch, "/") {
		_, index, _ := strings.Cut(level, ".")
		sum.Write([]byte(index))
	}
	sum.Write([]byte{0})
	sum.Write([]byte(name))
	return sum.Sum64()
}

func groupOf(label uint64, site uint32) uint32 { return uint32(label^label>>32) ^ site }

func idHash(id string) uint32 {
	sum := fnv.New32a()
	sum.Write([]byte(id))
	return sum.Sum32()
}

// marksOf has one for each of the effects that may start a run.
func marksOf(label uint64, site uint32, effects []*api.Effect) (marks []uint64) {
	for _, effect := range effects {
		if id := idToStart(effect); id != "" {
			marks = append(marks, uint64(groupOf(label, site))<<32|uint64(idHash(id)))
		}
	}
	return marks
}

func marksAtSite(tx *state.Tx, request *pb.Request) []uint64 {
	i := slices.IndexFunc(request.Effects, mayStartRun)
	if i < 0 {
		return nil
	}
	return marksOf(stepLabel(request.Step.Name, request.Step.Place), api.RouteSlot(tx.Namespace, request.Effects[i].Route()), request.Effects)
}

// stepOrigin gives what OriginOf needs for the effects at a step's site. A child's step gets the origin of its child.
func (r *run) stepOrigin(step *api.Step, site uint32) (origin []byte, startedBefore []uint32) {
	label := stepLabel(step.Name, step.Place)
	if step.Kind == api.StepKind_STEP_KIND_CHILD && len(step.Sent) > 0 {
		origin, startedBefore = r.sentOrigin(label, step.Place, marksOf(label, fromOutbox, step.Sent))
		return OriginOf(origin, startedBefore, step.Sent, 0), nil
	}
	group := groupOf(label, site)
	startedBefore = r.startedIDs(func(mark uint64) bool { return uint32(mark>>32) == group })
	if len(startedBefore) > maxStartedBefore {
		return r.origin(label, step.Place, site, len(startedBefore)), nil
	}
	return r.origin(label, step.Place, site, 0), startedBefore
}

// sentOrigin is stepOrigin for the starts that a step sends.
func (r *run) sentOrigin(label uint64, place *api.Place, marks []uint64) (origin []byte, startedBefore []uint32) {
	if len(marks) > 0 {
		slices.Sort(marks)
		startedBefore = r.startedIDs(func(mark uint64) bool {
			_, found := slices.BinarySearch(marks, mark)
			return found
		})
	}
	return r.origin(label, place, fromOutbox, 0), startedBefore
}

// origin names a step that is not recorded yet. But for its prefix, it begins with the run's incarnation.
func (r *run) origin(label uint64, place *api.Place, site uint32, countedTogether int) []byte {
	const mostAdded = 8 + 4 + binary.MaxVarintLen32
	origin := r.tx.Scratch(len(state.NamedPrefix) + len(r.Incarnation) + mostAdded + len(place.Branch))
	if !r.NamedOrigins { // The run's own origin goes back to format 5 or before, and a lost history may have used these.
		return append(binary.BigEndian.AppendUint32(append(origin, r.Incarnation...), place.Number), place.Branch...)
	}
	origin = append(append(origin, state.NamedPrefix...), r.Incarnation...)
	origin = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(origin, label), site)
	return binary.AppendUvarint(origin, uint64(countedTogether))
}

// startedIDs gives the hashes of the ids in those of the run's marks that match.
func (r *run) startedIDs(matches func(mark uint64) bool) (ids []uint32) {
	if r.StartMarks == nil {
		return nil
	}
	for piece := range r.piecesBackward(r.StartMarks) {
		for data := range slices.Chunk(piece, markBytes) {
			if mark := binary.BigEndian.Uint64(data); matches(mark) {
				ids = append(ids, uint32(mark))
			}
		}
	}
	return ids
}

func startsOf(id string, started []uint32) (n uint32) {
	hash := idHash(id)
	for _, other := range started {
		if other == hash {
			n++
		}
	}
	return n
}

// keepMarks is for a step that has just been recorded.
func (r *run) keepMarks(marks []uint64) {
	if !r.NamedOrigins || len(marks) == 0 {
		return
	}
	data := r.tx.Scratch(len(marks) * markBytes)
	for _, mark := range marks {
		data = binary.BigEndian.AppendUint64(data, mark)
	}
	r.StartMarks = cmp.Or(r.StartMarks, new(pb.Tape))
	r.extendTape(r.StartMarks, data)
}

// mayStartRun tells whether an effect may start a run whose keys come from the step's origin.
func mayStartRun(effect *api.Effect) bool { return idToStart(effect) != "" }

func startsRun(effects []*api.Effect) bool { return slices.ContainsFunc(effects, mayStartRun) }
