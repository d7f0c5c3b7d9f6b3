package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

type shortfall struct{ Missing int }

func (s *shortfall) Error() string     { return fmt.Sprint(s.Missing, " pallets are missing") }
func (*shortfall) FailureCode() string { return "shortfall" }

type detour struct{ Missing int }

func (detour) Error() string       { return "a detour" }
func (detour) FailureCode() string { return "detour" }

func TestAFailureIsKnownByItsCodesAndNeverByItsText(t *testing.T) {
	t.Parallel()
	var (
		errNoTruck  = keelson.NewError("no_truck", "not found")
		errReworded = keelson.NewError("no_truck", "there is no such truck")
		errNoDriver = keelson.NewError("no_driver", "not found")
		errPlain    = errors.New("not found")
	)
	recognise := func(err error) error {
		for target, want := range map[error]bool{
			errNoTruck: true, errReworded: true, keelson.ErrNotFound: true, context.DeadlineExceeded: true,
			errNoDriver: false, errPlain: false, keelson.ErrCanceled: false, keelson.ErrNotApplied: false,
		} {
			if errors.Is(err, target) != want {
				return fmt.Errorf("whether it is %w must be %t", target, want)
			}
		}
		short, _ := errors.AsType[*shortfall](err)
		request, _ := errors.AsType[*keelson.Error](err)
		failure, _ := errors.AsType[*keelson.Failure](err)
		_, isDetour := errors.AsType[detour](err)
		if short == nil || short.Missing != 3 || request == nil || request.Code != "not_found" || isDetour ||
			failure.Code != "shortfall" || string(failure.Details) != `{"Missing":3}` {
			return fmt.Errorf("its types are lost: %v", []any{short, request, failure, isDetour})
		}
		return nil
	}

	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
	flow := keelson.NewWorkflow[string, string]("flow")
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
		err := run.Commit("reserve", func(tx *keelson.Tx) error {
			return errors.Join(&shortfall{3}, fmt.Errorf("truck 7: %w", errNoTruck), errorOf(accounts.GetTx(tx, "absent")),
				errPlain, context.DeadlineExceeded, errors.New(keelson.ErrCanceled.Error()))
		})
		if problem := recognise(err); problem != nil {
			t.Errorf("after the step: %v", problem)
		}
		return "", fmt.Errorf("booking: %w", err)
	})
	if problem := recognise(errorOf(flow.Execute(t.Context(), env.Client, "r", ""))); problem != nil {
		t.Errorf("after the run: %v", problem)
	}
}

// Here the whole message of the failure is the text of the other errors, and not only a part of it.
func TestAFailureMatchesNoErrorThatMerelyHasItsText(t *testing.T) {
	t.Parallel()
	text := keelson.ErrCanceled.Error()
	plain, coded := errors.New(text), keelson.NewError("coded", text)
	env := keelsontest.New(t, keelsontest.Options{})
	flow := keelson.NewWorkflow[string, string]("flow")
	thrown := map[string]error{"plain": plain, "coded": coded}
	flow.Handle(env.Worker, func(_ *keelson.Run, name string) (string, error) { return "", thrown[name] })
	for name := range thrown {
		_, err := flow.Execute(t.Context(), env.Client, name, name)
		if errors.Is(err, coded) != (name == "coded") || errors.Is(err, plain) || errors.Is(err, keelson.ErrCanceled) ||
			errors.Is(err, keelson.NewError("other", text)) {
			t.Errorf("the %s failure is matched by its text, or not by its code: %v", name, err)
		}
	}
}
