package generate

import (
	"hash/fnv"
	"strings"

	"keelson.dev/keelson/api"
)

// A program is a workflow's code. A run's input decides it, so each worker and each fork has the same.

type opKind int

const (
	opCall opKind = iota
	opCommit
	opPop
	opNow
	opSleep
	opSignal
	// opChild starts a child and waits for it, and opLaunch only starts one.
	opChild
	opLaunch
	opParallel
	opRace
	opFail
	// opMended fails in the code before its version, and is a call from then on. opAdded is a value before.
	opMended
	opAdded
	opContinue
	// opHoard is a call with the largest result.
	opHoard
)

type op struct {
	kind opKind
	// undo is the kind of its compensation, if it has one.
	undo    api.StepKind
	version uint32
	arms    [][]op
}

// The tokens of inputs begin with these. A child's program is shorter, so that families stay small.
const (
	rootInput  = "in"
	childInput = "kid"
	hoardInput = "hoard"
)

func programOf(input []byte) []op {
	token, sum := TokenOf(input), fnv.New64a()
	sum.Write([]byte(token))
	d := NewDice(sum.Sum64(), 4)
	switch {
	case strings.HasPrefix(token, hoardInput):
		return hoarder()
	case strings.HasPrefix(token, childInput):
		return append(d.line(1+d.IntN(2), Pick(d, 0, 0, 0, 1)), op{kind: Pick(d, opCall, opCall, opCall, opSignal, opSignal, opContinue)})
	}
	var program []op
	switch d.IntN(8) {
	case 0: // A fork may copy only a signal.
		program = append([]op{{kind: opSignal}}, d.line(1, 0)...)
	case 1, 2: // It is busy when its child needs its room.
		program = []op{{kind: opParallel, arms: append(d.arms(1), []op{{kind: opCall}, {kind: opCall}, {kind: opSleep}, {kind: opCall}})}}
	case 3, 4, 5:
		program = d.line(1+d.IntN(3), 2)
	}
	if program == nil || d.OneIn(3) { // A failure then has a child to cancel.
		program = append(program, op{kind: opLaunch, undo: api.StepKind_STEP_KIND_COMMIT})
	}
	program = append(program, op{kind: Pick(d, opMended, opMended, opMended, opAdded, opFail), version: uint32(1 + d.IntN(2))})
	return append(program, op{kind: Pick(d, opCall, opCommit, opContinue)})
}

// line draws steps that follow each other. depth says how far it may branch, or start children.
func (d Dice) line(length, depth int) (line []op) {
	for range length {
		o := op{kind: Pick(d, opCall, opCall, opCall, opCall, opCommit, opPop, opNow, opSleep, opSleep, opSignal)}
		if depth > 0 && !d.OneIn(depth+1) {
			o.kind = Pick(d, opChild, opChild, opLaunch, opLaunch, opParallel, opParallel, opRace)
		}
		switch o.kind {
		case opParallel, opRace:
			o.arms = d.arms(depth - 1)
		case opCall, opCommit, opChild, opLaunch:
			o.undo = Pick(d, api.StepKind_STEP_KIND_UNSPECIFIED, api.StepKind_STEP_KIND_CALL, api.StepKind_STEP_KIND_COMMIT, api.StepKind_STEP_KIND_COMMIT)
		}
		line = append(line, o)
	}
	return line
}

// arms often has one that waits for a child, and one that takes a job and works on it later.
func (d Dice) arms(depth int) (arms [][]op) {
	for range 1 + d.IntN(2) {
		arms = append(arms, d.line(1+d.IntN(2), depth*d.IntN(2)))
	}
	if depth > 0 && !d.OneIn(4) {
		arms = append(arms, []op{{kind: opChild, undo: api.StepKind_STEP_KIND_CALL}})
	}
	if len(arms) == 1 || !d.OneIn(3) {
		arms = append(arms, []op{{kind: opPop}, {kind: opSleep}, {kind: opCall, undo: api.StepKind_STEP_KIND_CALL}})
	}
	return arms
}

// hoarder fills its history with calls side by side, until their results are kept apart, and is then claimed again.
func hoarder() []op {
	arms := make([][]op, 2+api.MaxHistoryBytes/api.MaxValueBytes)
	for i := range arms {
		arms[i] = []op{{kind: opHoard}}
	}
	return []op{{kind: opParallel, arms: arms}}
}
