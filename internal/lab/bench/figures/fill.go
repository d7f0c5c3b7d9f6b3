package figures

import "fmt"

// Fill tells of the runs that were written straight into the stores.
type Fill struct {
	Runs int `json:"runs"`
	// Seconds is how long one copy of the state took to write, and Bytes is its size.
	Seconds float64 `json:"seconds"`
	Bytes   uint64  `json:"bytes"`
	// ServingAfter counts from starting the nodes on that state until every partition had its leader and its followers.
	ServingAfter float64 `json:"serving_after_s"`
}

func (f *Fill) String() string {
	return fmt.Sprintf("Filled %d runs in %.1f s, which is %.0f a second. They take %d MB, or %d bytes each. The nodes served %.1f s after their start.",
		f.Runs, f.Seconds, float64(f.Runs)/f.Seconds, f.Bytes>>20, f.Bytes/uint64(f.Runs), f.ServingAfter)
}
