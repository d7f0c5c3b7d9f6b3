package workflow

// strayCallMsOfFormat12 is less than the workers of that format take to end a call.
const strayCallMsOfFormat12 = 10_000

// inheritStrayCallsInFormat12 is for a fork that takes over. It misses the call of a worker that still holds the source.
func (r *run) inheritStrayCallsInFormat12(source *run) {
	if !r.tx.HasFormat(13) && !source.ended() {
		r.StrayCalls = source.StrayCalls
		r.enlistStrayCall("", false)
	}
}
