//go:build unix

package cli

import (
	"os"
	"strings"
	"unsafe"
)

// hideToken overwrites the value of --token in the list of processes. The system shows the memory in which the process
// was given its arguments, and the strings of os.Args lie in that very memory. So os.Args gets a copy first.
func hideToken() {
	for i := 1; i < len(os.Args); i++ {
		if secret, joined := strings.CutPrefix(os.Args[i], "--token="); joined || os.Args[i-1] == "--token" {
			os.Args[i] = strings.Clone(os.Args[i])
			copy(unsafe.Slice(unsafe.StringData(secret), len(secret)), strings.Repeat("x", len(secret)))
		}
	}
}
