package conformance

import (
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// A group has read up to offset 3 in the epoch 0. The proxy plays a stream that has been recovered since, in which retention
// removes the record at offset 1 just after the group has been sent back to that.
func TestAGroupThatIsSentBackToARecordThatRetentionRemoves(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		subject := startSubject(t, sdk)
		for _, story := range []struct {
			name string
			// then is where the group is sent back to once the record is gone.
			then uint64
			want string
		}{
			{"a deposed leader's, which nobody misses", 2, `["s c"]`},
			{"one that was appended after the recovery", 1, `error {"code": "truncated"}`},
		} {
			t.Log("the record is", story.name)
			user := client{subject, t, newPlace(c)}
			user.begin(`append {"name": "s", "values": ["a", "b", "c"]}`).value()
			user.begin(`group {"name": "g", "values": ["s"], "count": 3}`).value()

			var removed atomic.Bool
			goTo := func(offset uint64) *api.Reply {
				return &api.Reply{Error: &api.Error{Code: api.Code_CODE_TRUNCATED, Message: "not kept", Offset: offset, Epoch: 1}}
			}
			p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
			p.answer.Store(new(func(_ *api.Command, query *api.Query) *api.Reply {
				switch read := query.GetRead(); {
				case read == nil, read.GetEpoch() == 0 && read.GetOffset() != 3:
					return nil
				case read.GetEpoch() == 0 && removed.Load():
					return goTo(story.then)
				case read.GetEpoch() == 0:
					return goTo(1)
				case read.GetOffset() == 1:
					removed.Store(true)
					return goTo(2)
				case read.GetOffset() == 2:
					page := &api.ReadResult{Records: []*api.Record{{Offset: 2, Data: []byte("c")}}, NextOffset: 3, End: 3, Epoch: 1}
					return &api.Reply{Kind: &api.Reply_Read{Read: page}}
				}
				return nil
			}))
			client{subject, t, with(user.options, "addr", p.addr)}.begin(`group {"name": "g", "values": ["s"], "count": 1}`).want(story.want)
		}
	})
}
