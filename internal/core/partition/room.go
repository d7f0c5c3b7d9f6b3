package partition

import (
	"slices"

	"keelson.dev/keelson/api"
)

// refuseForRoom turns away what would add data, while the group's disks are nearly full. The rest is how room is made.
func (l *leader) refuseForRoom(r *Request) bool {
	node := l.ShortOfRoom()
	if node == 0 || !r.isRelay && !addsData(r.command) {
		return false
	}
	refusal := api.Errorf(api.Code_CODE_OVERLOADED,
		"partition %d takes no more data, since the disk of node %d is nearly full: delete data, grow the disk or add nodes", l.id, node)
	refusal.LeaderCommits = !l.CutOff()
	l.refuse(r, refusal)
	return true
}

func addsData(cmd *api.Command) bool {
	return cmd.Namespace != api.DirectoryNamespace && (cmd.Step != nil || slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool {
		switch e.Kind.(type) {
		case *api.Effect_Put, *api.Effect_Add, *api.Effect_Append, *api.Effect_Push, *api.Effect_Start, *api.Effect_Signal, *api.Effect_Fork:
			return true
		}
		return e.GetSchedule().GetCron() != "" || e.GetBulk().GetAction() == api.Bulk_ACTION_SIGNAL
	}))
}
