package conformance

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// The leader of partition 2 logs a record alone. Its majority puts another at that offset, and is lost. The groups are in partition 1.
func TestReadersSkipNoRecordThatADeposedLeaderBringsBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 6, Partitions: 2})
	layout, steady := c.NewestLayout(t.Context()), c.Hosts(1)[0]
	place := with(newPlace(c), "addr", steady.Addr)
	nameIn := func(partition uint32, name string) string {
		for layout.Owner(api.NameSlot(place["namespace"].(string), name)).Id != partition {
			name += "x"
		}
		return name
	}
	program, err := process.Program(process.Keelson)
	check(t, err)
	output := func(ctx context.Context, at *cluster.Node, args ...string) (string, error) {
		out, err := exec.CommandContext(ctx, program, append(args, "--addr", at.Addr, "--namespace", place["namespace"].(string))...).Output()
		return string(out), err
	}
	stream, users := nameIn(2, "s"), map[string]client{}
	for sdk := range sdks {
		users[sdk] = client{startSubject(t, sdk), t, place}
	}
	write := func(value string) { users["go"].begin(`append {"name": %q, "values": [%q]}`, stream, value).value() }
	consume := func(sdk, group string, count int) call {
		return users[sdk].begin(`group {"name": %q, "values": [%q], "count": %d}`, nameIn(1, sdk+group), stream, count)
	}
	each := func(nodes []*cluster.Node, do func(*cluster.Node) error) {
		for _, n := range nodes {
			check(t, do(n))
		}
	}
	start := func(n *cluster.Node) error { return n.Start(t.Context()) }

	write("kept")
	var heir *cluster.Node
	var majority []*cluster.Node
	eventually(t, "a leader to log a record alone", func() bool { // It may step down before the append reaches it.
		check(t, c.AwaitCaughtUp(t.Context()))
		if heir, err = c.Leader(t.Context(), 2); err != nil {
			return false
		}
		majority = slices.DeleteFunc(c.Hosts(2), func(n *cluster.Node) bool { return n == heir })
		each(majority, (*cluster.Node).Pause)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = output(ctx, heir, "stream", "append", stream, "unconfirmed") // It gets no answer.
		each(majority, (*cluster.Node).Kill)
		check(t, heir.Kill())
		each(majority, start)
		logged := logHolds(heir.Dir, "unconfirmed")
		if !logged {
			check(t, start(heir))
		}
		return logged
	})
	write("lost")
	staying := map[string]call{}
	for sdk := range sdks {
		staying[sdk] = consume(sdk, "stays", 3)
		consume(sdk, "leaves", 2).value()
		for _, group := range []string{"stays", "leaves"} {
			eventually(t, "the position to be saved", func() bool {
				out, _ := output(t.Context(), steady, "stream", "group", nameIn(1, sdk+group), "--json")
				return out != "" && parse(t, out).(object)["offset"] == "2"
			})
		}
	}
	described, err := output(t.Context(), steady, "stream", "info", stream, "--json")
	check(t, err)
	provenance := parse(t, described).(object)["provenance"].(string)
	each(majority, (*cluster.Node).Kill)
	check(t, start(heir))
	eventually(t, "the recovery", func() bool {
		_, err := output(t.Context(), steady, "cluster", "recover", fmt.Sprint(majority[0].ID()), fmt.Sprint(majority[1].ID()), "--force")
		return err == nil
	})

	write("later")
	if out, err := output(t.Context(), steady, "stream", "read", stream, "--offset", "2", "--epoch", "0", "--provenance", provenance); err == nil {
		t.Errorf("the command line has skipped a record, and read %s", out)
	}
	for sdk := range sdks {
		l := users[sdk].begin(`read {"name": %q, "offset": 2, "epoch": 0, "provenance": %q}`, stream, provenance).await()
		if failure, _ := l.Error.(object); failure["code"] != "truncated" || fmt.Sprint(failure["offset"]) != "1" {
			t.Errorf("a read in %s has ended with %+v", sdk, l)
		}
		staying[sdk].want(fmt.Sprintf(`["%[1]s kept", "%[1]s lost", "%[1]s unconfirmed"]`, stream))
		consume(sdk, "leaves", 1).want(fmt.Sprintf(`["%s unconfirmed"]`, stream))
	}
}

func logHolds(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // What cannot be read does not hold it.
		if filepath.Base(filepath.Dir(path)) == "log" {
			data, _ := os.ReadFile(path)
			found = found || bytes.Contains(data, []byte(text))
		}
		return nil
	})
	return found
}
