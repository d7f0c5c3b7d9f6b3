package api

import "strings"

// UIDLength is the number of hexadecimal digits in a run's uid.
const UIDLength = 32

// Name is the reason as people see it, such as "never_started".
func (r Undelivered_Reason) Name() string {
	return strings.ToLower(strings.TrimPrefix(r.String(), "REASON_"))
}

// Name is the mark as people see it, such as "in_doubt", or "" for none.
func (o OwedCompensation) Name() string {
	if o == OwedCompensation_OWED_COMPENSATION_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(o.String(), "OWED_COMPENSATION_"))
}

// Ended tells whether a run with this status will never change again.
func (s RunStatus) Ended() bool {
	return s >= RunStatus_RUN_STATUS_COMPLETED
}

// RecordBytes is at least the size of the effects' records in a history, without the jobs in them.
func RecordBytes(effects []*Effect) (size int) {
	const framing = 32
	for _, effect := range effects {
		_, name := effect.Describe()
		size += framing + len(name)
		if effect.GetStart() != nil {
			size += framing + UIDLength
		}
	}
	return size
}
