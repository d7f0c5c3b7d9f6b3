package worker_test

import (
	"context"
	"log"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
)

const committerVariable = "KEELSON_TEST_COMMITTER"

func init() {
	if beside := os.Getenv(committerVariable); beside != "" {
		log.Fatal(beSlowCommitter(beside == "progress"))
	}
}

// beSlowCommitter is a worker that dies a second into the code of a Commit, as from a lack of memory. Another branch may report its progress.
func beSlowCommitter(reports bool) error {
	client, err := keelson.Connect(context.Background())
	if err != nil {
		return err
	}
	worker := keelson.NewWorker(client)
	flow.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", keelson.Parallel(run, "work", func(run *keelson.Run) error {
			return run.Commit("render", func(*keelson.Tx) error {
				time.Sleep(time.Second)
				os.Exit(137)
				return nil
			})
		}, func(run *keelson.Run) (err error) {
			for reports && err == nil {
				if err = run.Commit("report", func(tx *keelson.Tx) error { return errorOf(counts.AddTx(tx, "progress", 1)) }); err == nil {
					err = keelson.Sleep(run, "tick", 200*time.Millisecond)
				}
			}
			return err
		})
	})
	return worker.Run(context.Background())
}

func TestACommitThatKillsItsWorkersIsPausedThoughAnotherBranchGoesOn(t *testing.T) {
	t.Parallel()
	const mostDeaths = 14 // It takes 6 without the other branch.
	cluster := newSite(t)
	for _, beside := range []string{"nothing", "progress"} {
		t.Run("beside "+beside, func(t *testing.T) {
			t.Parallel()
			s := cluster.in(t, beside)
			s.start("film", "")
			paused, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				for ; paused.Err() == nil; time.Sleep(100 * time.Millisecond) {
					if info, _ := s.client.DescribeRun(paused, "film"); info.Status == keelson.RunPaused {
						stop()
					}
				}
			}()
			for deaths := 0; deaths < mostDeaths; deaths++ {
				cmd := exec.CommandContext(paused, os.Args[0])
				cmd.Env = append(os.Environ(), "KEELSON_ADDR="+strings.Join(s.Addrs, ","), "KEELSON_NAMESPACE="+beside, committerVariable+"="+beside)
				if _ = cmd.Run(); paused.Err() != nil {
					t.Logf("paused after %d deaths", deaths)
					return
				}
			}
			info, err := s.client.DescribeRun(t.Context(), "film")
			t.Errorf("the run has killed %d workers, and is %s, with the error %v (%v)", mostDeaths, info.Status, info.Err, err)
		})
	}
}
