//go:build unix

package cli

import (
	"context"
	"fmt"
	"os/exec"
	"syscall"
)

// guardScript follows orders about a command's session, and ends that if its input ends before the order "over". That happens when
// this process dies, however it does, and the command would otherwise go on beside the next member's.
// A program such as timeout makes a process group of its own. Only /proc tells which groups a session has.
var guardScript = fmt.Sprintf(`
signal() {
	kill -s "$1" -- "-$session"
	for stat in /proc/[0-9]*/stat; do
		read -r line <"$stat" && set -- "$1" ${line##*) } && test "$5" = "$session" && test "$4" != "$session" && kill -s "$1" -- "-$4"
	done
}
session=
while read -r order id; do
	session=$id
	case $order in over) exit ;; TERM | KILL) signal "$order" ;; esac
done
test "$session" || exit
signal TERM; sleep %.0f; signal KILL`, killPatience.Seconds())

// runInSession gives a command of ctx a session of its own. So Ctrl-C lets it finish, and the end of ctx reaches all that it has started.
func runInSession(ctx context.Context, cmd *exec.Cmd) error {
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
		_, _ = fmt.Fprintln(orders, "over")
		_ = orders.Close()
		_ = guard.Wait()
	}()
	signal := func(name string, number syscall.Signal) error {
		if _, err := fmt.Fprintln(orders, name, cmd.Process.Pid); err != nil { // Someone has killed the guard.
			return syscall.Kill(-cmd.Process.Pid, number)
		}
		return nil
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return signal("TERM", syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(orders, "watch", cmd.Process.Pid)
	if err = cmd.Wait(); err != nil && ctx.Err() != nil {
		_ = signal("KILL", syscall.SIGKILL) // It fails if none is left.
	}
	return err
}
