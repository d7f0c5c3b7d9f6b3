package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// cliGrace is how long after its time-out a command is still waited for, since it must start and connect too.
const cliGrace = 10 * time.Second

func (l *Load) startCommandLine() {
	for _, act := range []func(*actor){l.appendFromAScript, l.awaitFromAScript, l.useARegisterFromAScript, l.countFromAScript} {
		a := l.newActor(false)
		a.name = fmt.Sprint("cli", l.actors)
		l.writers.repeat(a, 400*time.Millisecond, act)
	}
}

// appendFromAScript at times cannot print its answer, as if its output went to a full disk.
func (l *Load) appendFromAScript(a *actor) {
	op := record.Op{Kind: record.Append, Name: a.pick(logs), Items: []record.Item{{Value: a.unique()}}}
	diskIsFull := a.IntN(4) == 0
	a.try(op, a.patience(), func(ctx context.Context, op *record.Op) error {
		var r reply
		output, err := l.target.command(ctx, diskIsFull, "stream", "append", op.Name, op.Items[0].Value)
		if err == nil {
			err = json.Unmarshal(output, &r)
		}
		op.Number = int64(r.FirstOffset)
		return err
	})
}

func (l *Load) useARegisterFromAScript(a *actor) {
	key := a.pick(registers)
	a.try(record.Op{Kind: record.Put, Name: key, Value: a.unique()}, a.patience(), func(ctx context.Context, op *record.Op) error {
		_, err := l.target.command(ctx, false, "kv", "put", op.Name, op.Value)
		return err
	})
	a.try(record.Op{Kind: record.Get, Name: key}, a.patience(), func(ctx context.Context, op *record.Op) error {
		r, err := l.target.ask(ctx, "kv", "get", op.Name)
		if op.Value, op.Number = string(r.Value), int64(r.Version); errors.Is(err, keelson.ErrNotFound) {
			return nil
		}
		return err
	})
}

func (l *Load) countFromAScript(a *actor) {
	a.try(record.Op{Kind: record.Add, Name: a.pick(counters), Key: sharedKey()}, a.patience(), func(ctx context.Context, op *record.Op) error {
		r, err := l.target.ask(ctx, "kv", "add", op.Name, "1", "--idempotency-key", op.Key)
		op.Number = int64(r.Number)
		return err
	})
}

func (t Target) ask(ctx context.Context, words ...string) (r reply, err error) {
	output, err := t.command(ctx, false, words...)
	if err == nil {
		err = json.Unmarshal(output, &r)
	}
	return r, err
}

// awaitFromAScript mostly gives up before its run has ended. A sale never fails, so a script must never be told that it has,
// which is what an exit with 1 and without a code means.
func (l *Load) awaitFromAScript(a *actor) {
	start := a.do(record.Op{Kind: record.Start, Name: "sale-" + a.unique(), Key: record.Sale})
	if start.Outcome != record.OK {
		return
	}
	a.try(record.Op{Kind: record.Await, Name: start.Name}, 300*time.Millisecond+a.upTo(2*time.Second), func(ctx context.Context, op *record.Op) error {
		_, err := l.target.command(ctx, false, "workflow", "await", op.Name)
		if said, ok := errors.AsType[*keelson.Error](err); ok && said.Code == "" && !said.OutcomeUnknown {
			return fmt.Errorf("it exits as for a run that has failed: %s", said.Message)
		}
		return err
	})
}

// command fails with a *keelson.Error whose outcome is what the exit code says, which is all that a script looks at.
func (t Target) command(ctx context.Context, diskIsFull bool, words ...string) ([]byte, error) {
	deadline, _ := ctx.Deadline()
	timeout := max(time.Until(deadline), time.Millisecond)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout+cliGrace)
	defer cancel()
	var output, complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, t.Program, append(words, "--json", "--timeout", timeout.String())...)
	cmd.Env = append(os.Environ(), "KEELSON_ADDR="+strings.Join(t.Nodes, ","), "KEELSON_NAMESPACE="+t.Namespace, "KEELSON_CA="+t.CA, "KEELSON_TOKEN="+t.Token)
	cmd.Stdout, cmd.Stderr = &output, &complaint
	if diskIsFull {
		full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
		if err != nil {
			return nil, err
		}
		defer full.Close()
		cmd.Stdout = full
	}
	err := cmd.Run()
	var said struct{ Code string }
	_ = json.Unmarshal(complaint.Bytes(), &said) // a mistake that the command finds by itself has no code
	switch exit := cmd.ProcessState.ExitCode(); {
	case err == nil:
		return output.Bytes(), nil
	case exit == 1 || exit == 3:
		return nil, &keelson.Error{Code: strings.ToLower(strings.TrimPrefix(said.Code, "CODE_")), Message: complaint.String(), OutcomeUnknown: exit == 3}
	case ctx.Err() != nil:
		return nil, &keelson.Error{Code: "no_answer", Message: err.Error(), OutcomeUnknown: true}
	}
	return nil, fmt.Errorf("%w: %s", err, &complaint)
}
