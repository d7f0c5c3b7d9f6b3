package store

import (
	"runtime"
	"testing"
	"weak"
)

func TestUndoneAppendsAreNotKept(t *testing.T) {
	var a appendedRows
	var undone []weak.Pointer[row]
	for _, key := range []string{"s1", "s2", "s3"} {
		undone = append(undone, weak.Make(a.add(1, []byte(key), make([]byte, 1<<20))))
	}
	for range undone {
		a.undo([]byte("s"))
	}
	runtime.GC()
	for i, r := range undone {
		if r.Value() != nil {
			t.Errorf("row %d is still in memory", i)
		}
	}
	runtime.KeepAlive(&a)
}
