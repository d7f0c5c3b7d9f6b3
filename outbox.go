package keelson

// Writer takes the writes of a transaction or step that need no condition. It is a [*Tx], or the
// [Tx.Outbox] of a step.
type Writer interface {
	add(w write) error
	// last says where the answer to the write that was added last will be.
	last() receipt
}

// Outbox takes a workflow step's writes to other routes. They are decided with the step, and arrive
// exactly once, but later. So they can have no condition, bound or answer. One that fails all the
// same goes to [Undelivered]. A put or a delete of a key that the step has read, in whichever way,
// could undo another's write, and so blocks the run.
func (tx *Tx) Outbox() Writer { return outbox{tx} }

type outbox struct{ tx *Tx }

func (o outbox) add(w write) error {
	if !o.tx.inStep() {
		w.err = invalidf("only a workflow step has an outbox: a transaction keeps to one route")
	}
	if err := o.tx.fail(o.tx.client.sealer.sealWrite(w)); err != nil {
		return err
	}
	o.tx.sent = append(o.tx.sent, w.effect)
	return nil
}

func (o outbox) last() receipt { return receipt{} }
