package api

import (
	"fmt"
	"strings"
)

// Errorf makes an error that says "not applied".
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
}

func (e *Error) Error() string {
	outcome := "not applied"
	if e.OutcomeUnknown {
		outcome = "outcome unknown"
	}
	return fmt.Sprintf("%s (%s, %s)", e.Message, e.Code.Name(), outcome)
}

// Name is the code as people see it, such as "lease_lost".
func (c Code) Name() string {
	return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_"))
}

// Retryable tells whether the very same request may succeed if it is sent again.
func (c Code) Retryable() bool {
	return c == Code_CODE_OVERLOADED || c == Code_CODE_UNAVAILABLE || c == Code_CODE_MOVED
}

// Encoded is the encoded Reply that carries the error.
func (e *Error) Encoded() []byte {
	return Encode(&Reply{Error: e})
}

// CodeOf gives the code of an encoded Reply's error, or 0. For a reply that has none, it reads one byte.
func CodeOf(reply []byte) Code {
	const errorTag = 1<<3 | 2
	var decoded Reply
	if len(reply) == 0 || reply[0] != errorTag || decoded.UnmarshalVTUnsafe(reply) != nil {
		return 0
	}
	return decoded.Error.Code
}

// CleanText makes a message fit to be stored: valid UTF-8, of at most MaxTextBytes.
func CleanText(text string) string {
	text = strings.ToValidUTF8(text, "?")
	return strings.ToValidUTF8(text[:min(len(text), MaxTextBytes)], "")
}

// AsFailure is the outcome of a step whose effects were refused with this error.
func (e *Error) AsFailure() *Failure {
	return &Failure{Kind: Failure_KIND_REFUSED, Message: CleanText(e.Message), Details: Encode(&Error{Code: e.Code})}
}
