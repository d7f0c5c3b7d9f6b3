package conformance

import (
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAFollowerThatBeginsAfterAnErasureSharesNoEarlierRead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`append {"name": "s", "values": ["secret"]}`).value()
		var first sync.Once
		var isHeld atomic.Bool
		released := make(chan struct{})
		release := sync.OnceFunc(func() { close(released) })
		defer release()
		f := startFronts(t, c, frontRules{onAnswer: func(call *api.Call, _ *api.Answer) verdict {
			if query := new(api.Query); query.UnmarshalVT(call.Query) == nil && query.GetRead() != nil {
				first.Do(func() { isHeld.Store(true); <-released })
			}
			return passOn
		}})
		const follow = `follow {"name": "s", "offset": 0, "epoch": 0, "count": 1}`
		far := client{user.subject, t, with(user.options, "addr", f.first)}
		far.begin(follow)
		eventually(t, "the first follower's answer", isHeld.Load)
		user.begin(`erase {"name": "s", "offset": 1, "epoch": 0}`).value()
		late := far.begin(follow)
		user.begin(`put {"key": "k", "value": "the follower has begun by now"}`).value()
		release()
		late.want(`error {"code": "truncated", "offset": 1}`)
	})
}

// The proxy plays a cluster in which the action's retention is over as soon as a command has applied.
func TestABulkActionThatHasAppliedIsNeverCalledNotApplied(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		var applied atomic.Bool
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { applied.Store(true); return false })
		p.answer.Store(new(func(_ *api.Command, query *api.Query) *api.Reply {
			if query.GetListBulks() == nil {
				return nil
			}
			list := new(api.ListBulksResult)
			if !applied.Load() {
				list.Bulks = []*api.BulkInfo{{Bulk: &api.Bulk{Id: "b", Action: api.Bulk_ACTION_PAUSE}, Status: api.BulkInfo_STATUS_RUNNING}}
			}
			return &api.Reply{Kind: &api.Reply_ListBulks{ListBulks: list}}
		}))
		late := client{user.subject, t, with(user.options, "addr", p.addr)}
		for _, request := range []string{`bulk {"name": "b", "action": "pause", "prefix": "r"}`, `bulkStop {"name": "b"}`} {
			applied.Store(false)
			late.begin("%s", request).want(`error {"code": "not_found", "unknown": true}`)
		}
	})
}

func TestAWriteThatItsTokenMayNotMakeIsNotAppliedThoughACopyWasLost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Secure: true})
	reach, err := c.Credentials.Client()
	check(t, err)
	token, err := apiconnect.NewTokensClient(reach.At(c.Nodes[0].Addr)).Create(t.Context(),
		&api.CreateToken{Name: "reader", Right: api.Right_RIGHT_READ, Namespace: api.AllNamespaces})
	check(t, err)
	eachFullSDK(t, func(t *testing.T, sdk string) {
		var copies atomic.Int32
		f := startFronts(t, c, frontRules{onAnswer: func(call *api.Call, _ *api.Answer) verdict {
			if len(call.Command) > 0 && copies.Add(1) == 1 {
				return hangUp
			}
			return passOn
		}})
		reader := client{startSubject(t, sdk), t, with(with(newPlace(c), "addr", f.first), "token", token.Secret)}
		reader.begin(`put {"key": "k", "value": "v"}`).want(`error {"code": "denied", "unknown": false}`)
	})
}
