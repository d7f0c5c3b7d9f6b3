package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/transport"
)

// missSplit cuts a follower off too late for the controller to notice. A session writes a key that is about to change
// halves, hears of the split, and then asks that follower, whose state of the old half is from before the write.
// Busy sessions never come to this: an answer from the new half gives them an index that no such follower has.
func (s *strike) missSplit() error {
	if err := s.cluster.AwaitAtRest(s.ctx); err != nil {
		return err
	}
	defer s.allowTime()()
	controller, err := s.lieInWait(splitMoments[0], s.split)
	if err != nil {
		return err
	}
	partitions := s.layout().Partitions
	i := slices.IndexFunc(partitions, (*api.Partition).GetSplitting)
	if i < 0 {
		return nil
	}
	var leader, follower *cluster.Node
	for node, replica := range s.cluster.Replicas(s.ctx, partitions[i].Id) {
		if replica.Role == "leader" {
			leader = node
		} else if node != controller {
			follower = node
		}
	}
	if leader == nil || follower == nil {
		return nil
	}
	w := &wanderer{actor: s.load.newLoner(), addr: leader.Addr}
	if err := w.connect(s.ctx); err != nil {
		return err
	}
	defer w.driver.Close()
	wait.For(s.ctx, 2200*time.Millisecond) // the commit point comes about half a second later
	heal, err := s.cluster.Partition(s.ctx, []*cluster.Node{follower}, s.cluster.All())
	if err != nil {
		return err
	}
	s.detail += w.readAcross(s.ctx, partitions[i], follower)
	return s.healQuietly(heal)
}

// wanderer is a session that is connected to whichever node it is sent to.
type wanderer struct {
	*actor
	driver *driver.Driver

	mu   sync.Mutex
	addr string
	conn *transport.Conn
}

func (w *wanderer) connect(ctx context.Context) (err error) {
	dial := func(ctx context.Context, _ string) (*transport.Conn, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		conn, err := w.reach.Dial(ctx, w.addr, api.CallsPath, nil)
		if err == nil {
			w.conn = conn
		}
		return conn, err
	}
	w.driver, err = driver.Connect(ctx, driver.Options{Addrs: []string{w.addr}, Dial: dial})
	return err
}

// readAcross tells how far it came.
func (w *wanderer) readAcross(ctx context.Context, p *api.Partition, behind *cluster.Node) string {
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

func (w *wanderer) send(ctx context.Context, op *history.Op) (err error) {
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
