package workflow_test

import (
	"bytes"
	"testing"

	"keelson.dev/keelson/api"
)

func TestATransactionDoesNotCommitAfterItsRepeatHasFailed(t *testing.T) {
	const key = api.OncePrefix + "{truck}/order"
	reserve := func() *api.Command {
		return &api.Command{
			Conditions: []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: key, Version: new(uint64(0))}}}},
			Effects:    effects(&api.Put{Key: key}, &api.Add{Key: "{truck}/free", Delta: -1, Min: new(int64(0))}),
		}
	}
	for _, inItsFunction := range []bool{false, true} {
		c, _, _ := anotherStory(t)
		first, repeat := reserve(), reserve()
		c.prepare(first)
		if c.pass(second); inItsFunction {
			repeat.Effects = nil
			c.ok(c.try(repeat))
		} else {
			c.refused(c.try(repeat), api.Code_CODE_OUT_OF_BOUNDS)
		}
		c.do(&api.Add{Key: "{truck}/free", Delta: 1})
		first.Id.Session = bytes.Repeat([]byte{9}, api.SessionBytes)
		c.refused(c.try(first), api.Code_CODE_CONFLICT)
		c.ok(c.try(reserve()))
	}
}
