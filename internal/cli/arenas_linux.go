package cli

// With cgo, Pebble's blocks come from the C allocator. That of glibc gives each thread an arena, up to eight for each core, and
// what is freed in one is of no use to the others. Goroutines move among threads, so the arenas would hold several times what is in use.
// Their number is fixed once a few threads run, which is before any Go code does.

/*
#include <malloc.h>
#include <stdlib.h>

__attribute__((constructor)) static void keepArenasFew(void) {
#ifdef M_ARENA_MAX
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 8);
	}
#endif
}
*/
import "C"
