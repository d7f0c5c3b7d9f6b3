package worker

import (
	"keelson.dev/keelson/api"
)

// isGone tells whether a refusal means that the worker does not hold the run.
func isGone(refusal *api.Error) bool {
	return refusal.Code == api.Code_CODE_LEASE_LOST || refusal.Code == api.Code_CODE_NOT_FOUND
}

// isFinal tells whether a request was not applied, for a reason that lies in the request itself.
func isFinal(refusal *api.Error) bool {
	return !refusal.OutcomeUnknown && !refusal.Code.Retryable() && refusal.Code != api.Code_CODE_TOO_OLD &&
		refusal.Code != api.Code_CODE_UNAUTHENTICATED
}

// NewFailure makes a failure whose message can be stored.
func NewFailure(kind api.Failure_Kind, message string) *api.Failure {
	return &api.Failure{Kind: kind, Message: api.CleanText(message)}
}

// refused is the failure of a step or run that Keelson would not accept. Its details are the refusal.
func refused(refusal *api.Error) *api.Failure {
	failure := NewFailure(api.Failure_KIND_REFUSED, refusal.Message)
	failure.Details = api.Encode(&api.Error{Code: refusal.Code})
	return failure
}
