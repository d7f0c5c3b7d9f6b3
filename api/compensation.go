package api

import "slices"

const (
	// CompensationFailedWords stand before each error that a compensation has added to the message of its run's failure.
	// Home goes by them only for an end that comes without Finish.UndoError, as all do before format 14.
	CompensationFailedWords = "\ncompensation: "
	// CompensationFailedCode is the cause that says the same of a message which a codec has hidden.
	CompensationFailedCode = "keelson.compensation_failed"
	// DeadlineExceededCode is the cause that every SDK gives a time-out. A compensating call that has failed with it is in doubt.
	DeadlineExceededCode = "keelson.deadline_exceeded"
)

// HasCause tells whether a failure is known by a code.
func (f *Failure) HasCause(code string) bool {
	return slices.ContainsFunc(f.GetCauses(), func(c *Cause) bool { return c.GetCode() == code })
}
