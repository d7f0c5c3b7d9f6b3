//go:build !unix

package cli

import (
	"context"
	"os/exec"
)

func runAsGroup(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }
