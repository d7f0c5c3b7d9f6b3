package partition

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// refuseForRoom turns away what would add data, while the group's disks are nearly full. The rest is how room is made.
func (l *leader) refuseForRoom(r *Request) bool {
	node := l.ShortOfRoom()
	if node == 0 {
		l.overdrawn = 0
		return false
	}
	if !l.needsRoom(r) {
		return false
	}
	// Messages come in order, so the data that was on its way when the disks filled would hold up all that could make room.
	if r.isRelay && l.overdrawn < l.Leeway() {
		l.overdrawn += int64(len(r.body))
		return false
	}
	refusal := api.Errorf(api.Code_CODE_OVERLOADED,
		"partition %d takes no more data, since the disk of node %d is nearly full: delete data, grow the disk or add nodes", l.id, node)
	refusal.LeaderCommits = !l.CutOff()
	l.refuse(r, refusal)
	return true
}

func (l *leader) needsRoom(r *Request) bool {
	if r.isRelay {
		return view.CarriesData(r.body)
	}
	return r.command.AddsData() && (r.command.Step != nil || r.command.Id == nil || !l.views.HasAnswer(r.command))
}
