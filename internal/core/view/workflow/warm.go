package workflow

import (
	"unsafe"

	"keelson.dev/keelson/internal/base/prefetch"
)

// Warm is part of state.Warmer. A step reads the workflow's name, and writes an event.
func (v *runObject) Warm() {
	prefetch.From(unsafe.StringData(v.workflow), len(v.workflow))
	prefetch.Bytes(v.incarnation)
	prefetch.From(unsafe.SliceData(v.room), 128)
}
