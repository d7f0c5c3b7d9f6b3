//go:build !unix

package lobby

import "math"

func openFiles() int64 { return math.MaxInt32 }
