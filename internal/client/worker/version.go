package worker

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"keelson.dev/keelson/api"
)

// versions is what an activation knows of the versions of its workflow's code. The partition's side, and the reasons
// why this is safe, are in internal/core/view/workflow/version.go.
type versions struct {
	mu sync.Mutex
	// began has, for each step of the main line that has left anything in the history, the lowest version under which
	// it or a step in its branches began. It is made when the code first asks.
	began map[uint32]uint32
	// declined are the versions whose paths the code has been told not to take.
	declined []uint32
	// needed is the highest version whose path it has been told to take, and recorded the highest that the partition knows of.
	needed, recorded uint32
}

// VersionAtLeast tells whether the run takes the path that a version of the code has introduced here.
//
// It does if the next step of the main line began under that version or a later one, or would begin so now. All the
// branches of a parallel step get the answer for that step, and after one no there is no yes for the same version.
// So a change that asks in several places, such as one that moves a call, is never half applied.
func (b *Branch) VersionAtLeast(version uint32) bool {
	r := b.run
	r.leaveIfStopped()
	if b.Misuse("VersionAtLeast") != nil {
		return false
	}
	if own := r.worker.versionOf(r.Workflow); version > own {
		b.Bug(fmt.Sprintf("the code asks for version %d, but the worker was given it as version %d: raise HandleOptions.Version", version, own))
	}
	v := &r.versions
	v.mu.Lock()
	defer v.mu.Unlock()
	if slices.Contains(v.declined, version) {
		return false
	}
	if r.versionAtLocked(mainLineNumber(b.path, b.next)) < version {
		v.declined = append(v.declined, version)
		return false
	}
	v.needed = max(v.needed, version)
	return true
}

func (r *run) versionAtLocked(number uint32) uint32 {
	v := &r.versions
	if v.began == nil {
		v.began = map[uint32]uint32{}
		for _, event := range r.History {
			v.note(event.Place, event.Version)
		}
		for _, open := range r.OpenSteps {
			v.note(open.Place, open.Version)
		}
	}
	// The run's version is the lower one if an older holder has been lost since, perhaps in a call that left no stamp.
	if version, ok := v.began[number]; ok {
		return min(version, r.Version)
	}
	return r.Version
}

func (v *versions) note(place *api.Place, version uint32) {
	number := mainLineNumber(place.GetBranch(), place.GetNumber())
	if lowest, ok := v.began[number]; !ok || version < lowest {
		v.began[number] = version
	}
}

// mainLineNumber is the number of the step of the main line that a place is, or lies in.
func mainLineNumber(branch string, number uint32) uint32 {
	if branch == "" {
		return number
	}
	digits, _, _ := strings.Cut(branch, ".")
	outermost, _ := strconv.ParseUint(digits, 10, 32) // The partition has checked it.
	return uint32(outermost)
}

// need gives the version for Step.needs_version, and tells whether the partition may not have it yet.
func (v *versions) need() (version uint32, unrecorded bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.needed, v.needed > v.recorded
}

func (v *versions) noteRecorded(version uint32) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.recorded = max(v.recorded, version)
}

func (w *worker) versionOf(workflow string) uint32 {
	i := slices.IndexFunc(w.Sources, func(source *api.Claim_Source) bool { return source.Workflow == workflow })
	return w.Sources[i].Version
}
