package api

import "slices"

const (
	// KeyInDoubt begins the reason of a run that is paused because a lost history may have used its next idempotency key for another call.
	KeyInDoubt = "an idempotency key is in doubt"
	// KeyInDoubtCode is the code of that reason's cause. A resume that gives it as its reason ends no other reason for a pause.
	KeyInDoubtCode = "keelson.key_in_doubt"
	// KeyMayBeNewCode takes its place if a lost history may have made the run's next call under another key. No release ends that pause.
	KeyMayBeNewCode = "keelson.key_may_be_new"
	// CallInDoubt begins the reason of a fork that is paused because its source may have made a call that is not recorded.
	CallInDoubt = "a call is in doubt"
)

// HasKeyInDoubt tells whether the run is paused for that reason, and for no other.
func (r *RunInfo) HasKeyInDoubt() bool { return r.isPausedOver(KeyInDoubtCode) }

// MayHaveNewKey is HasKeyInDoubt for KeyMayBeNewCode.
func (r *RunInfo) MayHaveNewKey() bool { return r.isPausedOver(KeyMayBeNewCode) }

func (r *RunInfo) isPausedOver(code string) bool {
	return r.GetStatus() == RunStatus_RUN_STATUS_PAUSED &&
		slices.ContainsFunc(r.Failure.GetCauses(), func(c *Cause) bool { return c.Code == code })
}
