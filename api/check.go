package api

// SessionBytes is the length of a session's id.
const SessionBytes = 16

// Check says why a command may not be logged, if it may not. Views rely on all that it checks.
func (c *Command) Check() *Error {
	var k checker
	k.namespace(c.Namespace)
	k.require(len(c.GetId().GetSession()) == SessionBytes && int64(c.Id.Number) > 0 && c.Id.DoneBelow <= c.Id.Number,
		"the request id needs a session of 16 bytes, and a number from 1 to 2^63-1 that is not below done_below")
	k.optionalName("idempotency key", c.IdempotencyKey)
	k.optionalName("zone", c.Zone)
	k.atMost("bytes of the request's digest", len(c.RequestDigest), MaxDigestBytes)
	if c.Trace != nil {
		k.trace(c.Trace)
	}
	k.atMost("conditions and effects", len(c.Conditions)+len(c.Effects)+len(c.GetStep().GetSent()), MaxOperations)
	for _, condition := range c.Conditions {
		k.condition(condition)
	}
	alone := len(c.Effects) == 1 && len(c.Conditions) == 0 && c.Step == nil
	for _, effect := range c.Effects {
		k.effect(c.Namespace, effect, alone)
	}
	k.require(c.WaitMs == 0 || alone && (c.Effects[0].GetPop() != nil || c.Effects[0].GetClaim() != nil),
		"only a pop or a claim that is alone in its command can wait")
	k.require(!c.Abandoned || alone && c.Effects[0].GetPop() != nil && c.IdempotencyKey == "",
		"only a pop that is alone in its command, and has no idempotency key, can be abandoned")
	if c.Step != nil {
		k.step(c)
	} else {
		k.require(len(c.Conditions)+len(c.Effects) > 0, "the command has no conditions and no effects")
	}
	if k.err != nil {
		return k.err
	}
	return c.checkSlot()
}

// CheckTransaction says why a command that has been addressed is no transaction. Check lets an effect that is alone
// be for a whole partition, and a transaction's meaning would then depend on the layout.
func (c *Command) CheckTransaction() *Error {
	var k checker
	if len(c.Effects) == 1 && len(c.Conditions) == 0 {
		k.effect(c.Namespace, c.Effects[0], false)
	}
	return k.err
}

func (k *checker) trace(t *Trace) {
	k.atMost("bytes of the trace context", t.SizeVT(), MaxTraceBytes)
	k.text("traceparent", t.Traceparent)
	k.text("tracestate", t.Tracestate)
}

func (c *Command) checkSlot() *Error {
	route, err := c.Site()
	if err != nil {
		return err
	}
	if c.Step != nil && !c.Step.AtSite {
		route = Route(c.Step.Hold.RunId)
	}
	var k checker
	if route == "" {
		k.require(c.IdempotencyKey == "", "an idempotency key needs a route, so that its repeats meet in one partition")
		k.require(c.Slot < Slots, "the slot is out of range")
		k.require(c.Slot == 0 || len(c.Effects) != 1 || c.Effects[0].GetSetLimit() == nil, "a limit is set at slot 0")
		if len(c.Effects) == 1 && c.Effects[0].GetBulk() != nil {
			k.require((c.Slot == 0) == (c.Effects[0].GetBulk().BegunAtMs == 0), "a bulk action begins at slot 0, and without begun_at_ms")
		}
	} else {
		k.require(c.Slot == RouteSlot(c.Namespace, route), "the command's slot is not that of its route")
	}
	return k.err
}

// Check says why a query cannot be answered, if it cannot.
func (q *Query) Check() *Error {
	var k checker
	k.namespace(q.Namespace)
	k.require(q.Kind != nil, "the query is empty, or of a kind that this node does not know")
	if name, ok := q.Name(); ok {
		k.name("name", name)
		k.require(q.Slot == NameSlot(q.Namespace, name) && q.SlotEnd == q.Slot+1, "the query's slots are not that of its name")
	} else {
		k.require(q.Slot < q.SlotEnd && q.SlotEnd <= Slots, "the query needs a range of slots")
	}
	k.require(q.Turn == Turn_TURN_UNSPECIFIED || q.GetGet() != nil && q.Consistency == Consistency_CONSISTENCY_HINT,
		"only a get that is a hint can take a turn")
	k.queryKind(q)
	return k.err
}

func (k *checker) queryKind(q *Query) {
	switch kind := q.Kind.(type) {
	case *Query_Scan:
		k.names(kind.Scan.Prefix, kind.Scan.After)
	case *Query_ListQueues:
		k.names(kind.ListQueues.Prefix, kind.ListQueues.After)
	case *Query_ListStreams:
		k.names(kind.ListStreams.Prefix, kind.ListStreams.After)
	case *Query_ListGroups:
		k.names(kind.ListGroups.Prefix, kind.ListGroups.After)
		k.optionalName("stream", kind.ListGroups.Stream)
	case *Query_Read:
		k.provenance(kind.Read.Provenance)
	case *Query_Changes:
		k.optionalName("prefix", kind.Changes.Key)
	case *Query_DescribeQueue:
		k.name("queue", kind.DescribeQueue.Queue)
	case *Query_ListDead:
		k.name("queue", kind.ListDead.Queue)
		k.optionalJobID(kind.ListDead.After)
	case *Query_ListLeased:
		k.name("queue", kind.ListLeased.Queue)
		k.optionalJobID(kind.ListLeased.After)
	case *Query_DescribeRun:
		k.uid(kind.DescribeRun.Uid)
	case *Query_AwaitUpdate:
		k.name("update's name", kind.AwaitUpdate.Name)
		k.name("update's id", kind.AwaitUpdate.UpdateId)
	case *Query_History:
		k.uid(kind.History.Uid)
	case *Query_AwaitStep:
		k.name("run id", kind.AwaitStep.Hold.GetRunId())
		k.place(kind.AwaitStep.Place)
	case *Query_ListRuns:
		k.listRuns(kind.ListRuns)
	case *Query_ListBulks:
		k.optionalName("bulk action's id", kind.ListBulks.Id)
		k.optionalName("after", kind.ListBulks.After)
	case *Query_CountRuns:
		k.optionalName("after", kind.CountRuns.After)
	case *Query_ListSchedules:
		k.optionalName("after", kind.ListSchedules.After)
	case *Query_ListLimits:
		k.scope(kind.ListLimits.After)
	case *Query_ListUsage:
		k.scope(kind.ListUsage.After)
		k.scope(&LimitScope{Queue: kind.ListUsage.Queue, Workflow: kind.ListUsage.Workflow})
		k.require(kind.ListUsage.Queue == "" || kind.ListUsage.Workflow == "", "name a queue or a workflow, but not both")
	}
}

// Check says why settings are not usable, if they are not.
func (s *Settings) Check() *Error {
	var k checker
	k.duration("watch window", s.WatchWindowMs)
	k.duration("idempotency retention", s.IdempotencyRetentionMs)
	k.duration("run retention", s.RunRetentionMs)
	k.duration("stream retention", s.StreamRetentionMs)
	k.require(min(s.WatchWindowMs, s.IdempotencyRetentionMs, s.RunRetentionMs) >= 1000,
		"the watch window and the retentions of idempotency keys and runs must be at least 1s")
	k.duration("time until a node is replaced", s.ReplaceAfterMs)
	k.duration("time until the cluster is balanced", s.BalanceAfterMs)
	k.duration("time until a partition is split", s.SplitAfterMs)
	k.require(min(s.SplitCommandsPerS, s.SplitBytes) > 0,
		"the load and the size at which a partition is split must be above 0: to have none split, set the time to 0")
	return k.err
}

// CheckStepName says why no step can have this name, if none can.
func CheckStepName(name string) *Error {
	var k checker
	k.name("step's name", name)
	return k.err
}

// LongAgoMs is a RequestId.FirstSentMs that is always refused as too old. A client that doubts its clock learns the time from the refusal.
const LongAgoMs = 1
