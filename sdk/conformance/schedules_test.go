package conformance

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// nextTick is the next time of the last schedule by name.
func nextTick(user client) time.Time {
	all := user.begin("scheduleInfos").value().([]any)
	next, err := time.Parse(time.RFC3339, all[len(all)-1].(map[string]any)["next"].(string))
	check(user.t, err)
	return next.UTC()
}

func TestSchedulesKeepTheirZonesAndTimesThroughASplitACrashAndARestore(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		old, backup := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1}), filepath.Join(t.TempDir(), "backup")
		user := client{startSubject(t, sdk), t, newPlace(old)}
		user.begin(`schedule {"name": "july", "cron": "0 2 1 7 *", "zone": "Australia/Lord_Howe"}`).value()
		for _, name := range []string{"latest", "tick"} {
			user.begin(`schedule {"name": %q, "cron": "@every 1s", "onlyLatest": %t, "steps": [{"op": "scheduledAt"}]}`, name, name == "latest").value()
		}
		_, err := old.Nodes[0].Admin.Split(t.Context(), &api.Split{Partition: 1})
		check(t, err)
		eventually(t, "the split", func() bool { return len(old.NewestLayout(t.Context()).DataPartitions()) == 2 })
		check(t, old.Nodes[0].Kill())
		check(t, old.Nodes[0].Start(t.Context()))
		operate(t, old, "backup", backup)
		missed := nextTick(user).Add(time.Second)
		eventually(t, "a later time", func() bool { return nextTick(user).After(missed.Add(time.Second)) })

		restored := clustertest.Start(t, cluster.Options{Nodes: 1, Empty: true})
		operate(t, restored, "restore", backup, "--nodes", restored.Nodes[0].Addr)
		user = client{user.subject, t, with(user.options, "addr", restored.Nodes[0].Addr)}
		user.begin("work")
		at := missed.Format(time.RFC3339)
		awaitStarted(user, "{tick}@"+at)
		user.begin(`result {"run": "{tick}@%s"}`, at).want(fmt.Sprintf("%q", at))
		user.begin(`describe {"run": "{latest}@%s"}`, at).want(`error {"code": "not_found"}`)
		user.begin("scheduleInfos").want(`[{"zone": "Australia/Lord_Howe", "next": "~-06-30T15:30:00"}, {"onlyLatest": true}, {"onlyLatest": false}]`)
	})
}
