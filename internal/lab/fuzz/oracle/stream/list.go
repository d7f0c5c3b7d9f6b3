package stream

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// List describes some slots' streams, by name.
func List(tx *state.Tx, slots state.Slots, q *api.ListStreams) *api.ListStreamsResult {
	result := &api.ListStreamsResult{After: q.After}
	page := tx.Page(q.Limit)
	for key := range tx.Browse(tx.Key(Heads).Named(q.Prefix, q.After)) {
		parts := key.Parts()
		name := parts.Name()
		wanted := slots.Has(key.Slot())
		if !page.Consider(wanted, len(name)) {
			break
		}
		result.After = name
		if wanted {
			result.Streams = append(result.Streams, Describe(tx, &api.DescribeStream{Stream: name}))
		}
	}
	result.More, result.After = page.End(result.After)
	return result
}

// ListGroups describes some slots' consumer groups, by name.
func ListGroups(tx *state.Tx, slots state.Slots, q *api.ListGroups) *api.ListGroupsResult {
	result := &api.ListGroupsResult{After: q.After}
	page := tx.Page(q.Limit)
	for key := range tx.Browse(tx.Key(Groups).Named(q.Prefix, q.After)) {
		parts := key.Parts()
		info := DescribeGroup(tx, &api.DescribeGroup{Group: parts.Name()})
		if q.Stream != "" {
			info.Streams = slices.DeleteFunc(info.Streams, func(s *api.GroupInfo_Stream) bool { return s.Stream != q.Stream })
		}
		wanted := slots.Has(key.Slot()) && (q.Stream == "" || len(info.Streams) > 0)
		if !page.Consider(wanted, info.SizeVT()) {
			break
		}
		result.After = info.Group
		if wanted {
			result.Groups = append(result.Groups, info)
		}
	}
	result.More, result.After = page.End(result.After)
	return result
}
