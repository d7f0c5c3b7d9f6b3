//go:build !unix

package cli

// hideToken does nothing, since os.Args is only a copy of what the system shows.
func hideToken() {}
