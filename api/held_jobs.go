package api

import "strings"

// IsForHeldJobs tells whether a transaction or a step was refused only because a new limit has yet to hold back a queue's backlog.
// The protocol fixes these words.
func (e *Error) IsForHeldJobs() bool {
	return e.GetCode() == Code_CODE_TOO_LARGE && strings.HasSuffix(e.Message, "pop once outside of one")
}
