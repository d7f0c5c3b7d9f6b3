package worker

import (
	"errors"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// awaitingUpgrade is the exit of a run whose code uses something that the cluster does not have yet.
func (r *run) awaitingUpgrade(refusal *api.Error) *api.Effect {
	return r.blocked(api.Failure_KIND_MISMATCH, refusal.Message+"; the run goes on once the cluster is upgraded")
}

// NewFailure makes a failure whose message can be stored.
func NewFailure(kind api.Failure_Kind, message string) *api.Failure {
	return &api.Failure{Kind: kind, Message: api.CleanText(message)}
}

// endsWorker tells whether the reason for which a lease has ended would end every other too.
func endsWorker(err error) bool {
	switch refusal := driver.Refusal(err); refusal.GetCode() {
	case api.Code_CODE_INVALID, api.Code_CODE_TOO_LARGE, api.Code_CODE_DENIED:
		return !refusal.TooNew()
	}
	return errors.Is(err, driver.ErrClosed)
}
