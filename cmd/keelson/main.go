// Keelson is the node, and the command line for using and operating a cluster.
package main

import (
	"os"

	"keelson.dev/keelson/internal/cli"
)

func main() { os.Exit(cli.Main()) }
