package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/wire/transport"
)

// Wanderer is a session that is connected to whichever node it is sent to.
type Wanderer struct {
	*actor
	driver *driver.Driver

	mu   sync.Mutex
	addr string
	conn *transport.Conn
}

// NewWanderer connects to one node. The caller must Close it.
func (l *Load) NewWanderer(ctx context.Context, addr string) (_ *Wanderer, err error) {
	w := &Wanderer{actor: l.newActorAlone(), addr: addr}
	dial := func(ctx context.Context, _ string) (*transport.Conn, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		conn, err := w.reach.Dial(ctx, w.addr, api.CallsPath, nil)
		if err == nil {
			w.conn = conn
		}
		return conn, err
	}
	w.driver, err = driver.Connect(ctx, driver.Options{Addrs: []string{w.addr}, Dial: dial, OneConnection: true})
	return w, err
}

// Close ends the session.
func (w *Wanderer) Close() { _ = w.driver.Close() }

// ReadAcrossSplit writes a key of p's upper half, waits to hear that p has split, and then has a node that
// is behind answer a stale read of it. It tells how far it came, for the report.
func (w *Wanderer) ReadAcrossSplit(ctx context.Context, p *api.Partition, behind *cluster.Node) string {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	key := keyBetween(p.SlotEnd-1, p.SlotEnd, "wanderer/"+w.token()+"/")
	w.call(ctx, history.Op{Kind: history.Put, Name: key, Value: key}, w.send)
	err := wait.Until(ctx, func() error {
		if w.driver.Layout().Owner(p.SlotEnd-1).Id == p.Id {
			return errors.New("no split")
		}
		return nil
	})
	if err != nil {
		return ", which was put off"
	}
	w.mu.Lock()
	w.addr = behind.Addr
	w.conn.Close()
	w.mu.Unlock()
	ctx, cancel = context.WithTimeout(ctx, time.Second)
	defer cancel()
	return fmt.Sprint(", and the read's outcome is ", w.call(ctx, history.Op{Kind: history.StaleGet, Name: key}, w.send).Outcome)
}

func (w *Wanderer) send(ctx context.Context, op *history.Op) (err error) {
	var reply *api.Reply
	if op.Kind == history.Put {
		put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: op.Name, Value: []byte(op.Value)}}}
		if reply, err = w.driver.Do(ctx, &api.Command{Effects: []*api.Effect{put}}); err == nil {
			op.Number = reply.Results[0].GetPut().GetVersion()
		}
	} else {
		reply, err = w.driver.Ask(ctx, &api.Query{Consistency: api.Consistency_CONSISTENCY_STALE, Kind: &api.Query_Get{Get: &api.Get{Key: op.Name}}})
		op.Value, op.Number = string(reply.GetKey().GetValue()), reply.GetKey().GetVersion()
	}
	if refusal := driver.Refusal(err); refusal != nil {
		return &keelson.Error{Code: refusal.Code.Name(), OutcomeUnknown: refusal.OutcomeUnknown}
	}
	return err
}
