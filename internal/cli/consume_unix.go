//go:build unix

package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"syscall"
)

// guardScript follows orders about a command's session, and ends that if its input ends before the order "over". That happens when
// this process dies, however it does, and the command would otherwise go on beside the next member's.
//
// A process is the command's if its session or its parent is, or if it has the mark, $1, in its environment, as one that has
// detached itself still does. Only /proc tells those. All are found before the first is signaled, since orphans get another parent.
var guardScript = `
mark=$1 found=' ' newline='
'
has() { case $1 in *" $2 "*) ;; *) false ;; esac; }
judge() {
	IFS=' ' && set -- "${1%% *}" ${1##*) } # pid, state, parent, group, session
	! has "$found" "$1" && { has "$sessions" "$5" || has "$found" "$3" || has "$marked" "/proc/$1/environ"; } || return
	found="$found$1 "
	test "$1" = "$5" && sessions="$sessions$5 "
	has "$sessions" "$5" && target=-$4 || target=$1
	has "$targets" "$target" || targets="$targets$target "
}
signal() {
	marked=" $(echo $(grep -lsF "$mark" /proc/[0-9]*/environ)) " stats=$(cat /proc/[0-9]*/stat)
	sessions=${sessions:- $session } targets=${targets:- -$session } before=
	set -f
	while test "$before" != "$found"; do
		before=$found
		IFS=$newline
		for stat in $stats; do judge "$stat"; done
	done
	set +f && unset IFS
	for target in $targets; do kill -s "$1" -- "$target"; done
}
sessions= targets= session=
while read -r order id; do
	session=$id
	case $order in over) exit ;; TERM | KILL) signal "$order" ;; esac
done
test "$session" || exit
signal TERM; sleep ` + fmt.Sprint(killPatience.Seconds()) + `; signal KILL`

// runInSession gives a command of ctx a session of its own. So Ctrl-C lets it finish, and the end of ctx reaches all that it has started.
func runInSession(ctx context.Context, cmd *exec.Cmd) error {
	mark := "KEELSON_EXEC_" + rand.Text() + "=1"
	cmd.Env = append(cmd.Environ(), mark)
	guard := exec.CommandContext(context.WithoutCancel(ctx), "sh", "-c", guardScript, "guard", mark)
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
