package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func manyNumbers(first string) []byte {
	return []byte("[" + first + strings.Repeat(",1", 200_000) + "]")
}

func TestASmallRefusedStartDoesNotGoThroughALargeInput(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Start{RunId: in(home, "r"), Workflow: flow, Input: manyNumbers("1")})
	machine := c.partitions[home].machine
	before := machine.Work()
	c.refused(c.tryEffect(&api.Start{RunId: in(home, "r"), Workflow: flow, Input: []byte("[2]")}), api.Code_CODE_ALREADY_EXISTS)
	want(t, "the refusal is cheap", machine.Work()-before < 100_000, true)
}

func TestALargeKeyedWriteIsKnownByItsBytes(t *testing.T) {
	c := newCluster(t)
	put := func(first string) *api.Reply {
		return c.try(&api.Command{IdempotencyKey: "k", Effects: effects(&api.Put{Key: in(home, "list"), Value: manyNumbers(first)})})
	}
	c.ok(put("1"))
	c.ok(put("1"))
	c.refused(put("1.0"), api.Code_CODE_IDEMPOTENCY_MISMATCH)
}
