package replicas

import (
	"io"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/internal/base/format"
)

// buildID is equal in two programs only if they were made from the same source. It is 0 if that cannot be told.
var buildID = sync.OnceValue(func() uint64 {
	if version, commit := format.Build(); commit != "" && strings.HasPrefix(version, "v") && !strings.HasSuffix(version, "+dirty") {
		return xxhash.Sum64String(commit)
	}
	path := "/proc/self/exe" // which stays this program if an upgrade replaces its file
	if runtime.GOOS != "linux" {
		path, _ = os.Executable() // Open reports the failure.
	}
	program, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer program.Close()
	sum := xxhash.New()
	if _, err := io.Copy(sum, program); err != nil {
		return 0
	}
	return sum.Sum64()
})
