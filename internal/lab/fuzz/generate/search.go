package generate

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// tags may have an empty value only if they are changes.
func (g *Generator) tags(areChanges bool) (tags []*api.Tag) {
	for _, name := range []string{"p", "q"} {
		if g.Format < api.SearchSince || !g.OneIn(3) {
			continue
		}
		if value := Pick(g.Dice, "1", "1", "2", ""); value != "" || areChanges {
			tags = append(tags, &api.Tag{Name: name, Value: value})
		}
	}
	return tags
}

// Filter has few conditions, so that it often finds something.
func (g *Generator) Filter() *api.ListRuns {
	f := &api.ListRuns{Tags: g.tags(false)}
	for range 1 + g.IntN(2) {
		switch g.IntN(9) {
		case 0:
			f.Workflow = Pick(g.Dice, "x", "y")
		case 1, 2:
			f.Status = api.RunStatus(1 + g.IntN(int(api.RunStatus_RUN_STATUS_TERMINATED)))
		case 3:
			f.IdPrefix = g.runID()[:1+g.IntN(4)]
		case 4:
			f.AwaitedSignal = Pick(g.Dice, "s", "t")
		case 5:
			f.WaitingFor = api.WaitKind(1 + g.IntN(int(api.WaitKind_WAIT_KIND_LIMIT)))
		case 6:
			f.CreatedAfterMs = g.World.Now() - Pick[int64](g.Dice, 1, 500, 20_000)
		case 7:
			f.CreatedBeforeMs = g.World.Now() - Pick[int64](g.Dice, 0, 500, 20_000)
		default:
			f.Unfinished = true
		}
	}
	return f
}

func (g *Generator) bulk(p *rows.Partition) *api.Command {
	id := Pick(g.Dice, "b", "c", "d", "e", "f", "g")
	if p.From != 0 || g.OneIn(5) {
		return Lone(&api.StopBulk{Id: id})
	}
	bulk := &api.Bulk{Id: id, Filter: g.Filter(), Action: api.Bulk_Action(1 + g.IntN(4)), Rate: Pick[uint32](g.Dice, 0, 0, 20)}
	if g.OneIn(2) {
		bulk.Action, bulk.Signal = api.Bulk_ACTION_SIGNAL, Pick(g.Dice, "s", "t")
	}
	if g.Format >= 13 && g.OneIn(2) {
		for range 3 {
			if uid := g.World.Run(g.runID()).UID(); uid != "" {
				bulk.Uids = append(bulk.Uids, uid)
			}
		}
	}
	return Lone(bulk)
}
