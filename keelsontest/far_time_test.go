package keelsontest_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestAStepWithATimeoutOfForeverIsNotAbandoned(t *testing.T) {
	t.Parallel()
	_, err := execute(t, keelsontest.New(t), func(run *keelson.Run) (string, error) {
		return "", run.Call("charge", func(ctx context.Context, _ string) error {
			select {
			case <-ctx.Done():
			case <-time.After(1500 * time.Millisecond): // The worker looks at its steps' code each second.
			}
			return ctx.Err()
		}, keelson.StepOptions{Timeout: keelson.Forever, MaxAttempts: 1})
	})
	check(t, err)
}

func TestFarTimesDoNotOverflow(t *testing.T) {
	t.Parallel()
	for _, never := range []time.Time{time.Unix(1<<62, 0), time.Unix(math.MaxInt64, 999_999_999), time.Unix(1<<40, 0)} {
		t.Run(fmt.Sprint(never.Unix()), func(t *testing.T) {
			env, ctx, nudge := keelsontest.New(t), t.Context(), keelson.NewSignal[string]("nudge")
			start(t, env, func(run *keelson.Run) (string, error) { return nudge.WaitUntil(run, never) })
			env.Sleep(time.Hour)
			want(t, "status", describe(t, env, "r").Status, keelson.RunWaiting)

			for filter, expected := range map[*keelson.RunFilter]int{
				{CreatedBefore: never}: 1, {CreatedAfter: never}: 0, {CreatedBefore: time.Unix(-never.Unix(), 0)}: 0,
			} {
				listed := 0
				for _, err := range env.Client.Runs(ctx, *filter) {
					check(t, err)
					listed++
				}
				want(t, "runs listed", listed, expected)
			}
			events := keelson.NewStreams[int]("")
			check(t, errorOf(events.Append(ctx, env.Client, "s", []int{1})))
			for record, err := range events.Read(ctx, env.Client, "s", keelson.ReadOptions{Since: never}) {
				t.Errorf("a read from the far future gave %v, %v", record, err)
			}

			check(t, errorOf(nudge.Send(ctx, env.Client, "r", "now")))
			got, err := flow.Await(ctx, env.Client, "r")
			check(t, err)
			want(t, "result", got, "now")
		})
	}
}
