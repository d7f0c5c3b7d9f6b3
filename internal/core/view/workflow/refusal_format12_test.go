package workflow_test

import (
	"bytes"
	"testing"

	"keelson.dev/keelson/api"
)

func TestAtFormat12AFirstCopyDoesNotApplyAfterItsRepeatWasRefused(t *testing.T) {
	for _, s := range []*api.Signal{{Key: "k"}, {UpdateId: "u"}} {
		c := newCluster(t)
		c.at.Format = 12
		h := c.worker(home, longLease).begin("run")
		s.RunId, s.Name = h.id(), "accept"
		h.finish("")
		first := &api.Command{Effects: effects(s)}
		c.prepare(first)
		c.pass(second)
		c.refused(c.tryEffect(s), api.Code_CODE_RUN_ENDED)
		c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: replace})
		later := &api.Command{Effects: effects(s)}
		c.prepare(later)
		c.pass(second)
		first.Id.Session = bytes.Repeat([]byte{9}, api.SessionBytes)
		c.refused(c.try(first), api.Code_CODE_RUN_ENDED)
		want(t, "a copy from after the refusal is accepted", c.ok(c.try(later)).Results[0].GetSignal().Accepted, true)
	}
}

func TestAtFormat12ASignalThatCameTooEarlyIsTakenFromAnotherSenderWithASlowClock(t *testing.T) {
	c, id := newCluster(t), in(home, "run")
	c.at.Format = 12
	s := &api.Signal{RunId: id, Name: "paid", Key: "k"}
	own, others := &api.Command{Effects: effects(s)}, &api.Command{Effects: effects(s)}
	c.prepare(own)
	c.prepare(others)
	others.Id.Session = bytes.Repeat([]byte{9}, api.SessionBytes)
	c.pass(second)
	c.refused(c.tryEffect(s), api.Code_CODE_NOT_FOUND)
	c.do(&api.Start{RunId: id, Workflow: flow})
	c.refused(c.try(own), api.Code_CODE_RUN_ENDED)
	c.ok(c.try(others))
}
