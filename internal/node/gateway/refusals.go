package gateway

import (
	"sync/atomic"

	"keelson.dev/keelson/api"
)

// maxCodes is above every api.Code.
const maxCodes = 64

// Refusals counts the errors that a node's clients were answered with. The zero value is ready.
type Refusals struct{ byCode [maxCodes]atomic.Uint64 }

// Add counts one.
func (r *Refusals) Add(code api.Code) { r.byCode[uint(code)%maxCodes].Add(1) }

// Of is the count for a code.
func (r *Refusals) Of(code api.Code) uint64 { return r.byCode[code].Load() }
