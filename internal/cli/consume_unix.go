//go:build unix

package cli

import (
	"context"
	"fmt"
	"os/exec"
	"syscall"
)

// guardScript reads a process group's id, and ends that group if its input ends before a second line. That happens when this
// process dies, however it does, and the command would otherwise go on beside the next member's.
var guardScript = fmt.Sprintf(`read -r group && test "$group" && ! read -r over && kill -s TERM -- "-$group" && sleep %.0f && kill -s KILL -- "-$group"`,
	killPatience.Seconds())

// runAsGroup gives a command of ctx a process group of its own. So Ctrl-C lets it finish, and the end of ctx reaches all that it has started.
func runAsGroup(ctx context.Context, cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	guard := exec.CommandContext(context.WithoutCancel(ctx), "sh", "-c", guardScript)
	guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	orders, err := guard.StdinPipe()
	if err != nil {
		return err
	}
	if err := guard.Start(); err != nil {
		return err
	}
	defer func() { // Whatever has become of the guard, the command's own exit decides.
		_, _ = fmt.Fprintln(orders)
		_ = orders.Close()
		_ = guard.Wait()
	}()
	if err := cmd.Start(); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(orders, cmd.Process.Pid)
	if err = cmd.Wait(); err != nil && ctx.Err() != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It fails if none is left.
	}
	return err
}
