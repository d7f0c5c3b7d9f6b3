package partition

import (
	"time"

	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// zoneReview goes through the schedules once in each term, so that those of an earlier build get this one's laws on time zones.
type zoneReview struct {
	from state.Key
	done bool
}

// reviewZones looks at the next few for an entry that is being made. It waits until the views have all that earlier leaders have logged.
func (l *leader) reviewZones(entry *viewpb.Entry) {
	z := &l.zones
	if z.done || !l.termBegun || l.Format() < 14 {
		return
	}
	z.from = l.views.StaleSchedules(z.from, l.atlas.Edition(), func(key state.Key, zone string) {
		if l.atlas.AddZone(entry, zone, time.UnixMicro(l.Now().Time)) {
			entry.StaleSchedules = append(entry.StaleSchedules, key)
		}
	})
	z.done = z.from == nil
}
