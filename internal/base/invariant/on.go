//go:build keelson_invariants

package invariant

// Costly says whether to make the checks that are too slow for production.
const Costly = true
