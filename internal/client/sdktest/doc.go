// Package sdktest has the tests of the Go SDK that use only its public API, most of them against real nodes.
package sdktest
