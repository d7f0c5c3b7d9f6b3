package api

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// AllNamespaces is the namespace of a token that is good in every one, and for the cluster itself.
const AllNamespaces = "*"

// Name is the right as people see it, such as "worker".
func (r Right) Name() string { return strings.ToLower(strings.TrimPrefix(r.String(), "RIGHT_")) }

// Needs is the least right that allows the effect. It is unspecified for a kind that is not listed, which no token allows.
func (e *Effect) Needs() Right {
	switch kind := e.GetKind().(type) {
	case *Effect_Put, *Effect_Delete, *Effect_Add, *Effect_Append, *Effect_SyncGroup,
		*Effect_Push, *Effect_Pop, *Effect_Ack, *Effect_Extend, *Effect_Release,
		*Effect_Signal, *Effect_Schedule:
		return Right_RIGHT_WRITE
	case *Effect_Start:
		if kind.Start.GetIfRunning() == IdPolicy_ID_POLICY_REPLACE { // it terminates a run
			return Right_RIGHT_ADMIN
		}
		return Right_RIGHT_WRITE
	case *Effect_Claim, *Effect_Renew, *Effect_Yield, *Effect_Finish, *Effect_Probation, *Effect_Tag, *Effect_AnswerUpdate:
		return Right_RIGHT_WORKER
	case *Effect_Retain, *Effect_Erase, *Effect_Redrive, *Effect_EndLease, *Effect_Fork, *Effect_SetLimit, *Effect_ReleaseRuns,
		*Effect_Bulk, *Effect_StopBulk:
		return Right_RIGHT_ADMIN
	case *Effect_Control:
		if kind.Control.GetAction() == Control_ACTION_CANCEL { // the run's own code decides how it ends
			return Right_RIGHT_WRITE
		}
		return Right_RIGHT_ADMIN
	}
	return Right_RIGHT_UNSPECIFIED
}

// Needs is the least right that allows the query. It is unspecified for a kind that is not listed, which no token allows.
func (q *Query) Needs() Right {
	switch q.Kind.(type) {
	case *Query_Get, *Query_Scan, *Query_Changes, *Query_Read, *Query_DescribeStream, *Query_DescribeGroup,
		*Query_DescribeQueue, *Query_ListDead, *Query_ListLeased, *Query_DescribeRun, *Query_History, *Query_ListRuns, *Query_ListSchedules,
		*Query_ListQueues, *Query_ListStreams, *Query_ListGroups, *Query_CountRuns, *Query_ListLimits, *Query_ListUsage, *Query_ListBulks, *Query_AwaitUpdate:
		if q.Turn != Turn_TURN_UNSPECIFIED || q.EndsTurn != 0 { // a turn keeps writers waiting
			return Right_RIGHT_WRITE
		}
		return Right_RIGHT_READ
	case *Query_AwaitStep:
		return Right_RIGHT_WORKER
	}
	return Right_RIGHT_UNSPECIFIED
}

// Permitted says why the holder of a grant may not ask this, if it may not.
func (q *Query) Permitted(g *Grant) *Error {
	if g == nil {
		return nil
	}
	return g.Allows(q.Needs(), q.Namespace)
}

// Permitted says why the holder of a grant may not send this, if it may not.
func (c *Command) Permitted(g *Grant) *Error {
	if g == nil {
		return nil
	}
	least := Right_RIGHT_WRITE // even for nothing but conditions, which go into the log all the same
	if c.Step != nil {
		least = Right_RIGHT_WORKER
	}
	if refusal := g.Allows(least, c.Namespace); refusal != nil {
		return refusal
	}
	for _, effects := range [...][]*Effect{c.Effects, c.GetStep().GetSent()} {
		for _, effect := range effects {
			if refusal := g.Allows(effect.Needs(), c.Namespace); refusal != nil {
				return refusal
			}
		}
	}
	// A command has no id until a driver sends it, and Check refuses one without.
	if id := c.GetId().GetSession(); len(id) == SessionBytes && binary.BigEndian.Uint32(id) != uint32(g.Token) {
		return Errorf(Code_CODE_DENIED, "the session is not this token's: its id must begin with the session_prefix of the connection's greeting")
	}
	return nil
}

// MayUseLeases is false for one who may only read.
func (g *Grant) MayUseLeases() bool { return g == nil || g.Right >= Right_RIGHT_WRITE }

// HideLeases gives the secret 0, which no lease has, to each job that a step of a history has popped. A replay works all the same.
func (r *Reply) HideLeases() {
	for _, event := range r.GetHistory().GetEvents() {
		for _, effect := range event.Effects {
			for _, job := range effect.Jobs {
				if job.Lease != "" {
					job.Lease = string(AppendLease(nil, 0, job.Id))
				}
			}
		}
	}
}

// Allows says why the grant does not give this right in a namespace, if it does not. A nil grant gives all.
func (g *Grant) Allows(right Right, namespace string) *Error {
	switch {
	case g == nil:
		return nil
	case right == Right_RIGHT_UNSPECIFIED:
		return Errorf(Code_CODE_INVALID, "an effect or a query is empty, or of a kind that this node does not know")
	case g.Right < right || g.Namespace != namespace && g.Namespace != AllNamespaces:
		return Errorf(Code_CODE_DENIED, "this needs %s, and the token has %s", right.On(namespace), g.Right.On(g.Namespace))
	}
	return nil
}

// On puts a right in a namespace into words.
func (r Right) On(namespace string) string {
	if namespace == AllNamespaces {
		return r.Name() + " on all namespaces"
	}
	return fmt.Sprintf("%s on the namespace %.80q", r.Name(), namespace)
}

// SessionPrefix begins the id of each session of the grant's holder. A nil grant needs none.
func (g *Grant) SessionPrefix() []byte {
	if g == nil {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, uint32(g.Token))
}

// Check says why no such token can be made, if none can.
func (c *CreateToken) Check() *Error {
	var k checker
	k.size("token's name", len(c.Name), MaxTokenNameBytes)
	k.name("token's name", c.Name)
	k.namespace(c.Namespace)
	k.require(c.Right >= Right_RIGHT_MONITOR && c.Right <= Right_RIGHT_ADMIN, "the right must be monitor, read, write, worker or admin")
	k.require(c.Right != Right_RIGHT_MONITOR || c.Namespace == AllNamespaces, "the right to monitor is about the cluster, so it needs all namespaces")
	k.duration("TTL", c.TtlMs)
	return k.err
}

// Check says why this can revoke nothing, if it cannot.
func (r *RevokeToken) Check() *Error {
	var k checker
	k.size("name", len(r.Name), MaxTokenNameBytes)
	k.require(r.Name != "", "give the name of the token or the operator")
	k.require(MadeTokens_name[int32(r.MadeTokens)] != "", "the tokens that it has made can only be ended or kept")
	return k.err
}

// IsForAllCopies tells whether every node would have refused every copy of the request, since a token's right never changes.
func (e *Error) IsForAllCopies() bool { return e.GetCode() == Code_CODE_DENIED }
