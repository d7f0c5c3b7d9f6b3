// Package workloads holds the benchmark's workload files. README.md describes them.
package workloads

import _ "embed"

// Peak is peak.json, which gives every other file its defaults.
//
//go:embed peak.json
var Peak []byte
