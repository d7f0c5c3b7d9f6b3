package keelson

import (
	"keelson.dev/keelson/api"
)

// Outbox is the Scope for a workflow step's writes to other routes. They are decided with the step,
// and arrive exactly once, but later. So they can have no condition, bound or result. One that
// fails all the same goes to [Undelivered].
func (tx *Tx) Outbox() Scope { return outbox{tx} }

// Undelivered has a dead letter for each write from an outbox that failed when it arrived, such as
// an add to a key that holds no number. List them with [Queue.DeadLetters]: LastError says what went
// wrong, and the payload is the write as an encoded [api.Effect]. Nothing applies it later. Once it
// is dealt with, redrive, pop and ack it.
var Undelivered = NewQueue[[]byte](api.UndeliveredQueue)

type outbox struct{ tx *Tx }

func (o outbox) readKey(key string, _ bool) (*api.KeyValue, error) {
	_, err := o.readEnd(key)
	return nil, err
}

func (o outbox) readEnd(name string) (uint64, error) {
	return 0, o.tx.fail(invalidf("%q cannot be read through an outbox: read it in a step of its own", name))
}

func (o outbox) apply(effect *api.Effect, err error) receipt {
	if !o.tx.inStep {
		err = invalidf("only a workflow step has an outbox: a transaction keeps to one route")
	}
	if err := o.tx.fail(err); err != nil {
		return receipt{err: err}
	}
	o.tx.sent = append(o.tx.sent, effect)
	return receipt{effect: -1}
}
