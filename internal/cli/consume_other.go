//go:build !unix

package cli

import (
	"context"
	"os/exec"
)

func runInSession(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }
