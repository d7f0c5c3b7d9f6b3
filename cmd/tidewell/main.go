// Tidewell is Keelson's benchmark and demonstration: a freight company's bookings, under load and under faults.
package main

import (
	"os"

	"keelson.dev/keelson/internal/lab/bench/cli"
)

func main() { os.Exit(cli.Main()) }
