//go:build unix

package cli

import (
	"context"
	"os/exec"
	"syscall"
)

// runAsGroup gives a command of ctx a process group of its own. So Ctrl-C lets it finish, and the end of ctx reaches all that it has started.
func runAsGroup(ctx context.Context, cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	err := cmd.Run()
	if err != nil && ctx.Err() != nil && cmd.Process != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It fails if none is left.
	}
	return err
}
