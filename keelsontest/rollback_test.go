package keelsontest_test

import (
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestTimePassesWhileARunWaitsForItsVersion(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		deploy := func(version uint32) {
			flow.Handle(env.Deploy(), func(run *keelson.Run, _ string) (string, error) {
				path := "old"
				if version > 0 && run.VersionAtLeast(1) {
					path = "new"
				}
				return path, keelson.Sleep(run, path, time.Hour)
			}, keelson.HandleOptions{Version: version})
		}
		deploy(1)
		check(t, errorOf(flow.Start(t.Context(), env.Client, "early", "")))
		env.Sleep(0)

		deploy(0)
		env.Sleep(365 * 24 * time.Hour)
		path, err := flow.Execute(t.Context(), env.Client, "late", "")
		check(t, err)
		want(t, "the path after the rollback", path, "old")
		_, err = flow.Await(t.Context(), env.Client, "early")
		wantError(t, err, keelson.ErrMismatch, "version 1")

		deploy(1)
		path, err = flow.Await(t.Context(), env.Client, "early")
		check(t, err)
		want(t, "the path of the run that has waited", path, "new")
	})
}
