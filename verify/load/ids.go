package load

import (
	"context"
	"errors"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	echo     = keelson.NewWorkflow[string, string](record.Echo)
	policies = map[string]keelson.IDPolicy{
		record.PolicyUseExisting: keelson.IDUseExisting, record.PolicyFail: keelson.IDFail,
		record.PolicyReplace: keelson.IDReplace, record.PolicyReplaceIfFailed: keelson.IDReplaceIfFailed,
	}
)

// echoTheInput ends with its input, as a result or as an error, so that whoever gets that knows whose it is.
func echoTheInput(run *keelson.Run, input string) (string, error) {
	if err := keelson.Sleep(run, record.Nap, 50*time.Millisecond); err != nil {
		return "", err
	} else if strings.HasPrefix(input, record.Failing) {
		return "", errors.New(record.Listed(input))
	}
	return record.Listed(input), nil
}

func (l *Load) startEchoes(context.Context) error {
	l.repeat(l.writers, 6, 100*time.Millisecond, raceForAnID)
	return nil
}

// raceForAnID starts a run under an id that others use too, with any policies, and waits for its result.
func raceForAnID(a *actor) {
	op := record.Op{Name: sharedID(record.Echo), Workflow: record.Echo, Value: a.pick([]string{"", record.Failing}) + a.pick([]string{"same", a.unique()})}
	op.IfRunning = a.pick([]string{"", "", record.PolicyUseExisting, record.PolicyFail, record.PolicyReplace})
	op.IfEnded = a.pick([]string{"", "", record.PolicyUseExisting, record.PolicyFail, record.PolicyReplace, record.PolicyReplaceIfFailed})
	if a.IntN(3) == 0 {
		op.Kind = record.Execute
		a.try(op, a.patience(), func(ctx context.Context, op *record.Op) error {
			return noteResult(op)(echo.Execute(ctx, a.sdk, op.Name, op.Value, startOptions(op)))
		})
		return
	}
	if a.IntN(3) == 0 {
		op.Key = a.unique()
		a.launch(op)
		time.Sleep(a.upTo(150 * time.Millisecond))
	}
	if started := a.launch(op); started.Outcome == record.OK {
		time.Sleep(a.upTo(150 * time.Millisecond)) // for others to replace it
		a.try(record.Op{Kind: record.Await, Name: op.Name, UID: started.UID}, a.patience(), func(ctx context.Context, op *record.Op) error {
			return noteResult(op)(echo.Await(ctx, a.sdk, op.Name, keelson.RunOptions{UID: op.UID}))
		})
	}
}

// noteResult takes a run's failure as an answer like any other.
func noteResult(op *record.Op) func(string, error) error {
	return func(result string, err error) error {
		if _, ended := errors.AsType[*keelson.Failure](err); !ended {
			op.Result = result
			return err
		} else if op.Result = err.Error(); errors.Is(err, keelson.ErrTerminated) {
			op.Result = string(keelson.RunTerminated)
		}
		return nil
	}
}

func startOptions(op *record.Op) keelson.StartOptions {
	return keelson.StartOptions{IfRunning: policies[op.IfRunning], IfEnded: policies[op.IfEnded], IdempotencyKey: op.Key}
}

func (a *actor) launch(op record.Op) record.Op {
	op.Kind = record.Launch
	return a.try(op, a.patience(), a.sendALaunch)
}

func (a *actor) sendALaunch(ctx context.Context, op *record.Op) error {
	if !a.prefersHTTP() {
		started, err := keelson.NewWorkflow[string, string](op.Workflow).Start(ctx, a.sdk, op.Name, op.Value, startOptions(op))
		op.UID, op.Number = started.UID, oneIf(started.Created)
		return err
	}
	body := object{"workflow": op.Workflow, "runId": op.Name, "input": []byte(op.Value)}
	for field, policy := range map[string]string{"ifRunning": op.IfRunning, "ifEnded": op.IfEnded} {
		if policy != "" {
			body[field] = "ID_POLICY_" + policy
		}
	}
	r, err := a.web.call(ctx, op, "Workflows/Start", body)
	op.UID, op.Number = r.UID, oneIf(r.Created)
	return err
}

// readSuccession reads each run that has had an id, from the latest back to the first.
func (l *Load) readSuccession(latest keelson.RunInfo) error {
	for age, uid := int64(0), latest.UID; uid != ""; age++ {
		if err := l.audit(record.Op{Kind: record.Holder, Name: latest.ID, UID: uid, Number: age}, func(ctx context.Context, op *record.Op) error {
			history, err := l.auditor.sdk.RunHistory(ctx, op.Name, keelson.RunOptions{UID: op.UID})
			if err == nil {
				op.Value, op.Result, op.Items, uid = textOf(history.Input), string(history.Run.Status), stepsOf(history), history.Run.PreviousUID
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
