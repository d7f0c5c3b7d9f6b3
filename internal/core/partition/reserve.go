package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// A turn keeps out only other readers, and only briefly. So a slow function, or one beside plain writes, could lose for ever.
// It may reserve the key: other writes are then refused until its command comes, and their clients try again.
// A key is reserved for at most half of the time, so that those get through too. Writes that come by the relay are not kept out.

// leastUnreserved is longer than a refused client's back-off.
const leastUnreserved = time.Second

// reservation is a busy key's latest.
type reservation struct {
	// reader waits for the writes that were on their way. Once it is answered, it is nil, and turn is set.
	reader       *Request
	turn         uint64
	since, until time.Duration
}

// reserve puts a reader first in line, and reports false if the key has been reserved too lately.
func (t *turns) reserve(k *busyKey, r *Request, now time.Duration) bool {
	if last := k.reserved; last.until != 0 && now < last.until+max(last.until-last.since, leastUnreserved) {
		return false
	}
	k.reserved = reservation{reader: r, since: now, until: now + turnPatience}
	t.want(k, r)
	k.line = slices.Insert(k.line, 0, r)
	return true
}

func (t *turns) grantReserved(k *busyKey, now time.Duration) {
	if r := k.line[0]; len(k.writes) == 0 && r.fetch.Over() {
		turn := t.give(k, r, now)
		k.turnUntil, k.exclusive = now+min(time.Duration(r.query.ReserveMs)*time.Millisecond, api.MaxReserveTime), true
		k.reserved.turn, k.reserved.until = turn, k.turnUntil
		t.answerFirst(k, turn)
	}
}

// keepsOut tells whether a command would write a key that is reserved for another.
func (t *turns) keepsOut(cmd *api.Command) (reserved bool) {
	t.eachWritten(cmd, func(k *busyKey) {
		reserved = reserved || k.reserved.until != 0 && t.host.Mono() < k.reserved.until
	})
	if !reserved {
		return false
	}
	own := t.held[cmd.EndsTurn]
	return own == nil || own.namespace != cmd.Namespace || own.reserved.turn != cmd.EndsTurn
}
