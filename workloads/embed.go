// Package workloads holds the benchmark's workload files. README.md describes them.
package workloads

import _ "embed"

// Peak is peak.json, which gives every other file its defaults.
//
//go:embed peak.json
var Peak []byte

// Smoke is smoke.json, which is also the demonstration.
//
//go:embed smoke.json
var Smoke []byte
