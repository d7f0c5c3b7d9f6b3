// Package invariant asserts what the code relies on. A broken invariant is a bug, so it panics; bad input gets an error instead.
//
// Cheap assertions are always made. Put a costly one under `if invariant.Costly`, which holds only with the
// build tag "keelson_invariants". `make test` and the simulator set it.
// The shorter name "invariants" would turn on Pebble's checks too, which double the time of a simulation.
package invariant

// Assert panics unless the claim holds.
func Assert(holds bool, claim string) {
	if !holds {
		panic("broken invariant: " + claim)
	}
}
