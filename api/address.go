package api

import (
	"cmp"
	"fmt"
)

// Describe gives the effect's field name, such as "put", and the name that it is about.
func (e *Effect) Describe() (kind, name string) {
	switch k := e.GetKind().(type) {
	case *Effect_Put:
		return "put", k.Put.GetKey()
	case *Effect_Delete:
		return "delete", k.Delete.GetKey()
	case *Effect_Add:
		return "add", k.Add.GetKey()
	case *Effect_Append:
		return "append", k.Append.GetStream()
	case *Effect_Push:
		return "push", k.Push.GetQueue()
	case *Effect_Pop:
		return "pop", k.Pop.GetQueue()
	case *Effect_Ack:
		return "ack", k.Ack.GetLease()
	case *Effect_Extend:
		return "extend", k.Extend.GetLease()
	case *Effect_Release:
		return "release", k.Release.GetLease()
	case *Effect_Start:
		return "start", k.Start.GetRunId()
	case *Effect_Signal:
		return "signal", k.Signal.GetRunId()
	case *Effect_AnswerUpdate:
		return "answer_update", k.AnswerUpdate.GetName()
	case *Effect_Claim:
		return "claim", ""
	case *Effect_Renew:
		return "renew", ""
	case *Effect_Yield:
		return "yield", k.Yield.GetHold().GetRunId()
	case *Effect_Finish:
		return "finish", k.Finish.GetHold().GetRunId()
	case *Effect_Probation:
		return "probation", k.Probation.GetHold().GetRunId()
	case *Effect_Retain:
		return "retain", k.Retain.GetStream()
	case *Effect_Erase:
		return "erase", k.Erase.GetStream()
	case *Effect_SyncGroup:
		return "sync_group", k.SyncGroup.GetGroup()
	case *Effect_Redrive:
		return "redrive", k.Redrive.GetQueue()
	case *Effect_EndLease:
		return "end_lease", k.EndLease.GetQueue()
	case *Effect_Control:
		return "control", k.Control.GetRunId()
	case *Effect_ReleaseRuns:
		return "release_runs", ""
	case *Effect_Fork:
		return "fork", k.Fork.GetRunId()
	case *Effect_Schedule:
		return "schedule", k.Schedule.GetName()
	case *Effect_SetLimit:
		return "set_limit", ""
	case *Effect_Tag:
		return "tag", k.Tag.Text()
	case *Effect_Bulk:
		return "bulk", ""
	case *Effect_StopBulk:
		return "stop_bulk", ""
	}
	return "", ""
}

// Route is where the effect applies, or "" if any partition will do.
func (e *Effect) Route() string {
	_, name := e.Describe()
	switch k := e.GetKind().(type) {
	case *Effect_Push:
		return k.Push.JobRoute()
	case *Effect_Pop:
		return k.Pop.GetRoute()
	case *Effect_Ack, *Effect_Extend, *Effect_Release:
		return leaseRoute(name)
	case *Effect_Redrive:
		_, route, _ := ParseJobID(k.Redrive.GetJobId())
		return route
	case *Effect_EndLease:
		_, route, _ := ParseJobID(k.EndLease.GetJobId())
		return route
	}
	return Route(name)
}

// JobRoute is where the pushed job will live, or "" if the push does not say.
func (p *Push) JobRoute() string {
	switch {
	case p.GetRoute() != "":
		return p.Route
	case p.GetRunId() != "":
		return Route(p.RunId)
	}
	return Route(p.GetOrderKey())
}

// Route is where the condition is judged.
func (c *Condition) Route() string {
	switch k := c.GetKind().(type) {
	case *Condition_Key:
		return Route(k.Key.GetKey())
	case *Condition_Stream:
		return Route(k.Stream.GetStream())
	case *Condition_Attempt:
		if token, ok := ParseAttemptToken(k.Attempt); ok {
			return Route(token.RunID)
		}
	}
	return leaseRoute(c.GetLease().GetLease())
}

func leaseRoute(lease string) string {
	_, _, route, _ := ParseLease(lease)
	return route
}

// Site is the one route of the command's conditions and effects, or "" if none of them has one.
// It refuses by route and not by partition, so that what works today still works after a split.
func (c *Command) Site() (string, *Error) {
	var site, other string
	note := func(route string) {
		if site == "" {
			site = route
		} else if route != "" && route != site {
			other = route
		}
	}
	for _, condition := range c.Conditions {
		note(condition.Route())
	}
	for _, effect := range c.Effects {
		note(effect.Route())
	}
	note(c.GetStep().GetCloseAt())
	if other != "" && !SingleRoute(c.Namespace) {
		if c.IsCheckpoint() {
			return "", c.errCheckpointElsewhere(site, other)
		}
		what, wayOut := "one transaction", "split it in two"
		if c.Step != nil {
			what, wayOut = fmt.Sprintf("the step %q", c.Step.Name), "send a write through the step's outbox, or take two steps"
		}
		if braced := cmp.Or(ifBraced(site), ifBraced(other)); braced != "" {
			return "", Errorf(Code_CODE_CROSS_ROUTE, "%s touches the routes %q and %q: a push or a pop names its route without braces, "+
				"so %q is not the route %q: leave them out", what, site, other, braced, Route(braced))
		}
		return "", Errorf(Code_CODE_CROSS_ROUTE, "%s touches the routes %q and %q: "+
			"give the names one route by sharing a part in braces, as in stock/{lamps} and ledger/{lamps}, or %s", what, site, other, wayOut)
	}
	return site, nil
}

// ifBraced gives "" unless the route has a part in braces. Only that of a job can, since it is taken as it is given.
func ifBraced(route string) string {
	if Route(route) == route {
		return ""
	}
	return route
}

// Address gives a route to each push and pop that needs one, and sets the command's slot.
// anyRoute is asked for the pushes that nothing ties to a route. A command that is for a whole
// partition, such as a lone pop, keeps the slot that it has.
func (c *Command) Address(anyRoute func() string) *Error {
	site, err := c.Site()
	if err != nil {
		return err
	}
	home := Route(c.GetStep().GetHold().GetRunId())
	if site == "" {
		site = home
	}
	for _, effect := range c.Effects {
		if push := effect.GetPush(); push != nil && push.JobRoute() == "" {
			if site == "" {
				site = anyRoute()
			}
			push.Route = site
		}
	}
	for _, effect := range c.Effects {
		if pop := effect.GetPop(); pop != nil && pop.Route == "" && !SingleRoute(c.Namespace) {
			pop.Route = site
		}
	}
	for _, effect := range c.GetStep().GetSent() {
		if push := effect.GetPush(); push != nil && push.JobRoute() == "" {
			push.Route = anyRoute()
		}
	}
	switch {
	case c.Step != nil && !c.Step.AtSite:
		c.Slot = RouteSlot(c.Namespace, home)
	case site != "":
		c.Slot = RouteSlot(c.Namespace, site)
	}
	return nil
}

// Name is the one name that the query is about. It has none if it covers a range of slots.
func (q *Query) Name() (name string, ok bool) {
	switch k := q.Kind.(type) {
	case *Query_Get:
		return k.Get.GetKey(), true
	case *Query_Changes:
		return k.Changes.GetKey(), !k.Changes.GetPrefix()
	case *Query_Read:
		return k.Read.GetStream(), true
	case *Query_AwaitStep:
		return k.AwaitStep.GetHold().GetRunId(), !k.AwaitStep.GetAtSite()
	case *Query_DescribeRun:
		return k.DescribeRun.GetRunId(), true
	case *Query_AwaitUpdate:
		return k.AwaitUpdate.GetRunId(), true
	case *Query_DescribeStream:
		return k.DescribeStream.GetStream(), true
	case *Query_DescribeGroup:
		return k.DescribeGroup.GetGroup(), true
	case *Query_History:
		return k.History.GetRunId(), true
	}
	return "", false
}

// Address sets the slot of a query about one name.
func (q *Query) Address() {
	if name, ok := q.Name(); ok {
		q.Slot = NameSlot(q.Namespace, name)
		q.SlotEnd = q.Slot + 1
	}
}
