package gateway

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/beat"
)

// quietSweeps is how many sweeps in a row may find nothing before a connection's reader gets up, and counts the silence again.
const quietSweeps = 8

var queryWait = new(api.Query).ProtoReflect().Descriptor().Fields().ByName("wait_ms").Number()

// isUrgent is true of a call that a busy leader answers without waiting for its next entry.
func isUrgent(call *api.Call) bool {
	return call.Stale || len(call.Cut) > 0 || len(call.Query) > 0 && rawField(call.Query, queryWait, protowire.VarintType) == nil
}

// rest lets sweeps read the connection, and give its messages to take, for as long as that reports true.
func (c *Calls) rest(among *beat.Readers, take func(messages [][]byte) (stay bool)) {
	if !among.IsAdmitting() || !c.Conn.CanPoll() {
		return
	}
	c.Conn.Muffle(true)
	defer c.Conn.Muffle(false)
	quiet := 0
	among.Rest(nil, func() bool {
		c.letGo()
		messages, drained := c.Conn.Poll()
		if len(messages) == 0 {
			quiet++
			return drained && quiet < quietSweeps
		}
		quiet = 0
		return take(messages) && drained
	})
}

// Rest is as ReplicaEnd says.
func (a *acceptedLink) Rest(among *beat.Readers, take func([]*api.Call) bool) {
	if slices.ContainsFunc(a.list, isUrgent) {
		return
	}
	a.rest(among, func(messages [][]byte) bool {
		calls, err := a.decode(messages)
		return err == nil && take(calls) && !slices.ContainsFunc(calls, isUrgent)
	})
}

// Rest is as ReplicaEnd says.
func (l *Local) Rest(among *beat.Readers, take func([]*api.Call) bool) {
	if !among.IsAdmitting() || l.given < len(l.taken) {
		return
	}
	among.Rest(l.urgent, func() bool {
		if l.isClosed() || !l.takeQueue(sweptBytes) {
			return false
		}
		return take(l.nextBatch()) && l.given == len(l.taken)
	})
}
