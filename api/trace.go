package api

import "unicode/utf8"

// traceparentBytes is the length of every traceparent in version 00, the only one that there is.
const traceparentBytes = 55

// NewTrace takes the two headers of W3C Trace Context. As that asks, it drops what it cannot use
// instead of failing, so the result may be nil, and always passes a command's Check.
func NewTrace(traceparent, tracestate string) *Trace {
	if len(traceparent) != traceparentBytes || !utf8.ValidString(traceparent) {
		return nil
	}
	t := &Trace{Traceparent: traceparent, Tracestate: tracestate}
	if t.SizeVT() > MaxTraceBytes || !utf8.ValidString(tracestate) {
		t.Tracestate = ""
	}
	return t
}
