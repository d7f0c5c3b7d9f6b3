package collector

import (
	"context"
	"os"
	"os/exec"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelson.dev/keelson/internal/node/resources"
)

func TestMemoryOutsideTheHeapIsTakenFromTheLimit(t *testing.T) {
	if os.Getenv("FRESH_HEAP") == "" { // Earlier tests leave pages that the runtime counts and has never touched.
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "FRESH_HEAP=1", "GOGC=", "GOMEMLIMIT=")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	const memory, outsideBytes = resources.Memory(4 << 30), 256 << 20
	KeepWithin(memory)
	usual := debug.SetMemoryLimit(-1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go Run(ctx, memory)
	awaitLimit := func(what string, isRight func(int64) bool) {
		for !isRight(debug.SetMemoryLimit(-1)) {
			if ctx.Err() != nil {
				t.Fatalf("%s, the limit is %d MiB, and it was %d", what, debug.SetMemoryLimit(-1)>>20, usual>>20)
			}
			sink = make([]byte, 1<<20) // That keeps it busy.
			time.Sleep(time.Millisecond)
		}
	}

	outside, err := unix.Mmap(-1, 0, outsideBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	awaitLimit("with memory outside the heap", func(limit int64) bool { return limit < usual-outsideBytes/2 })
	if err := unix.Munmap(outside); err != nil {
		t.Fatal(err)
	}
	awaitLimit("once that is given back", func(limit int64) bool { return limit > usual-outsideBytes/4 })
}
