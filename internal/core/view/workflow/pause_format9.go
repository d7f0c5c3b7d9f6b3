package workflow

import (
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// pauseInFormat9 keeps only the first reason.
func (r *run) pauseInFormat9(why *api.Failure) {
	if !r.Paused {
		r.Paused, r.Trouble = true, why
	}
}

// pauseOfFormat9 tells the kind of that reason by its words.
func pauseOfFormat9(why *api.Failure) *pb.Pause {
	kind := asPrecaution
	switch text := why.GetMessage(); {
	case why.GetKind() == api.Failure_KIND_APPLICATION:
		kind = byOperator
	case strings.HasPrefix(text, api.KeyInDoubt):
		kind = overKeyInDoubt
	case strings.HasPrefix(text, "step "), strings.HasPrefix(text, "the run went on from a success"):
		kind = overEffectsInDoubt
	}
	return &pb.Pause{Kind: kind, Why: why}
}
