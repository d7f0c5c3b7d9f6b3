package driver

import (
	"cmp"
	"slices"
	"sync"

	"keelson.dev/keelson/api"
)

// OwnEnds has the driver's own commands that ack or release one job. After such a command an extension is refused, but nothing is lost.
type OwnEnds struct {
	mu       sync.Mutex
	commands []*ownEnd
}

type ownEnd struct {
	settled chan struct{}
	applied bool
}

// WatchOwnEnds notes the commands that would end a lease, until stop is called.
func (d *Driver) WatchOwnEnds(lease string) (_ *OwnEnds, stop func()) {
	ends := new(OwnEnds)
	d.ownEnds.Store(lease, ends)
	return ends, func() { d.ownEnds.Delete(lease) }
}

// Applied tells whether one of them is known to have applied. If the extension has been refused, it waits for their answers.
func (o *OwnEnds) Applied(refused bool) bool {
	o.mu.Lock()
	commands := o.commands
	o.mu.Unlock()
	return slices.ContainsFunc(commands, func(end *ownEnd) bool {
		if refused {
			<-end.settled
		}
		select {
		case <-end.settled:
			return end.applied
		default:
			return false
		}
	})
}

// beginOwnEnds gives nil unless the command would end a lease that is being watched.
func (d *Driver) beginOwnEnds(cmd *api.Command) (end *ownEnd) {
	for _, effect := range cmd.Effects {
		lease := cmp.Or(effect.GetAck().GetLease(), effect.GetRelease().GetLease())
		if lease == "" {
			continue
		}
		if watched, ok := d.ownEnds.Load(lease); ok {
			if end == nil {
				end = &ownEnd{settled: make(chan struct{})}
			}
			o := watched.(*OwnEnds)
			o.mu.Lock()
			o.commands = append(o.commands, end)
			o.mu.Unlock()
		}
	}
	return end
}

func (e *ownEnd) settle(err error) {
	if e != nil {
		e.applied = err == nil
		close(e.settled)
	}
}
