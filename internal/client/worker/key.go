package worker

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"
)

// A call's idempotency key is made from its name, and from how many calls of that name its branch has made before. A
// branch is named likewise, by its parallel step and its index. Step numbers play no part. So if other steps are put in
// front of a call that is under way, even without a version, it keeps its key, and none of them gets that.

// occurrences counts a branch's calls and parallel steps by name. Most runs have one, which needs no map.
type occurrences struct {
	first  identity
	firsts uint32
	others map[identity]uint32
}

// next counts a step, and gives how many like it came before.
func (o *occurrences) next(step identity) (before uint32) {
	if o.firsts == 0 || step == o.first {
		o.first = step
		o.firsts++
		return o.firsts - 1
	}
	if o.others == nil {
		o.others = map[identity]uint32{}
	}
	o.others[step]++
	return o.others[step] - 1
}

// appendKeyPath appends the text that stands for the step in keys. No name has a tab in it.
func (s *step) appendKeyPath(text []byte) []byte {
	text = append(append(text, s.keyScope...), s.name...)
	return strconv.AppendUint(append(text, '\t'), uint64(s.occurrence), 10)
}

// keyScopeOf is what the key paths begin with in one branch of a parallel step.
func (s *step) keyScopeOf(arm int) string {
	return string(s.appendKeyPath(nil)) + "\t" + strconv.Itoa(arm) + "\t"
}

// idempotencyKey must never change, or a call that is retried across an upgrade would apply twice.
func (s *step) idempotencyKey() string {
	text := make([]byte, 0, 256)
	for _, part := range [...]string{s.run.worker.Namespace, s.RunID()} {
		text = append(append(text, part...), 0)
	}
	text = append(s.appendKeyPath(text), 0)
	sum := sha256.Sum256(append(text, s.run.Incarnation...))
	return hex.EncodeToString(sum[:16])
}
