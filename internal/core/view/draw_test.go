package view_test

import (
	"bytes"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
)

// Few names and small numbers, so that commands meet.
var (
	routes = []string{"a", "b"}
	queues = []string{"q", "qq"}
)

func pick[T any](r *run, from ...T) T { return from[r.below(len(from))] }

func (r *run) oneIn(n int) bool { return r.below(n) == n-1 }

// below is even, where rapid's own ranges favour small numbers.
func (r *run) below(n int) int {
	var bits int
	for range 8 {
		bits *= 2
		if rapid.Bool().Draw(r.t, "") {
			bits++
		}
	}
	return bits % n
}

func maybe[T any](r *run, value T) *T {
	if r.oneIn(3) {
		return &value
	}
	return nil
}

func (r *run) drawKey(route string) string { return "{" + route + "}" + pick(r, "", "k", "kk") }

func (r *run) drawValue() []byte { return []byte(pick(r, "", "1", "2", "text")) }

func (r *run) drawExpectedValue() []byte {
	if r.oneIn(4) {
		return r.drawValue()
	}
	return nil
}

func (r *run) drawVersion(key string) *uint64 {
	return maybe(r, pick(r, 0, r.model.keys[key].version, r.model.keys[key].version, r.model.highest))
}

func (r *run) drawMs() int64 { return pick(r, int64(0), 0, 100, 1000) }

// drawLease is most often a live one.
func (r *run) drawLease() string {
	live := []string{pick(r, r.leases...)}
	for _, j := range r.model.jobs {
		if j.lease != "" {
			live = append(live, j.lease, j.lease)
		}
	}
	return pick(r, live...)
}

func (r *run) drawPop() *api.Pop {
	return &api.Pop{Queue: pick(r, queues...), Limit: pick(r, uint32(0), 2, 10), LeaseMs: r.drawMs(), Route: pick(r, "", "", "a")}
}

func (r *run) drawCommand() *api.Command {
	lone := func(op proto.Message) *api.Command { return &api.Command{Effects: []*api.Effect{effect(op)}} }
	switch r.below(16) {
	case 0, 1:
		return lone(r.drawPop())
	case 2:
		return lone(&api.Retain{Stream: "a", MaxAgeMs: r.drawMs(), MaxBytes: pick(r, uint64(0), 3, 20)})
	case 3:
		_, number, route, _ := api.ParseLease(pick(r, r.leases...))
		return lone(&api.Redrive{Queue: pick(r, queues...), Limit: pick(r, uint32(0), 1), JobId: pick(r, "", api.JobID(number, route))})
	}
	cmd, lease := new(api.Command), r.drawLease()
	_, _, route, _ := api.ParseLease(lease)
	if r.oneIn(3) {
		route, lease = "b", "1:1@b"
	}
	if r.oneIn(5) {
		cmd.Conditions = append(cmd.Conditions, r.drawCondition(route, lease))
	}
	for range pick(r, 1, 1, 2, 4) {
		cmd.Effects = append(cmd.Effects, effect(r.drawEffect(route, lease)))
	}
	return cmd
}

func (r *run) drawCondition(route, lease string) *api.Condition {
	key, c := r.drawKey(route), new(api.Condition)
	setKind(c, pick[proto.Message](r,
		&api.KeyCondition{Key: key, Version: r.drawVersion(key), Value: r.drawExpectedValue(), AtLeast: maybe(r, int64(1)), AtMost: maybe(r, int64(1))},
		&api.StreamCondition{Stream: route, End: r.model.streams[route].end},
		&api.LeaseCondition{Lease: lease}))
	if k := c.GetKey(); k != nil && k.Version == nil && k.Value == nil && k.AtLeast == nil && k.AtMost == nil {
		k.Version = new(r.model.keys[key].version) // A condition must ask for something.
	}
	return c
}

func (r *run) drawEffect(route, lease string) proto.Message {
	key := r.drawKey(route)
	switch r.below(14) {
	case 0, 1:
		return &api.Put{Key: key, Value: r.drawValue(), TtlMs: r.drawMs(), IfVersion: r.drawVersion(key), IfValue: r.drawExpectedValue()}
	case 2:
		return &api.Delete{Key: key, IfVersion: r.drawVersion(key)}
	case 3:
		return &api.Add{Key: key, Delta: pick(r, int64(-1), 0, 2), Min: maybe(r, int64(0)), Max: maybe(r, int64(2))}
	case 4, 5:
		records := [][]byte{r.drawValue(), r.drawValue(), r.drawValue()}
		return &api.Append{Stream: route, Records: records[r.below(3):], IfEnd: maybe(r, r.model.streams[route].end)}
	case 6:
		return &api.Pop{Queue: pick(r, queues...), LeaseMs: r.drawMs(), Route: route}
	case 7:
		return &api.Ack{Lease: lease}
	case 8:
		return &api.Extend{Lease: lease, LeaseMs: r.drawMs()}
	case 9:
		return &api.Release{Lease: lease, DelayMs: pick(r, nil, new(r.drawMs())), Error: pick(r, "", "failed")}
	}
	push := &api.Push{
		Queue: pick(r, queues...), Payload: bytes.Repeat(r.drawValue(), pick(r, 1, 200)), Route: route, DelayMs: r.drawMs(),
		Priority: pick(r, uint32(0), 0, 255), OrderKey: pick(r, "", "", route), FairnessKey: pick(r, "", "x", "y"),
		MaxAttempts: pick(r, uint32(0), 1, 2),
	}
	if r.oneIn(5) {
		push.RunId, push.Route = route, pick(r, "", route)
	}
	return push
}
