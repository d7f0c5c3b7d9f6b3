package partition_test

import (
	"bytes"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view/queue"
)

func TestAnotherNamespaceCannotEndATurn(t *testing.T) {
	d := newDesk(t)
	first, second := d.read(api.Turn_TURN_AFTER_CONFLICT), d.read(api.Turn_TURN_IF_BUSY)
	meddling := push()
	meddling.Namespace, meddling.EndsTurn = "other", d.reply(first).Turn
	d.send(meddling)
	q := &api.Query{Namespace: "other", EndsTurn: meddling.EndsTurn, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
	d.ask(q)
	want(t, "answered out of turn", d.reply(second) != nil, false)
}

func TestAnotherNamespaceCannotKeepAPollFromItsWork(t *testing.T) {
	d, blocker := newDesk(t), pop(api.MaxWait)
	const crafted = "00199557dAKWm4Jz" // by running the hash backward
	want(t, "the topic of the crafted name", queue.Topic("other", crafted), queue.Topic("test", "q"))
	blocker.Namespace, blocker.Effects[0].GetPop().Queue = "other", crafted
	d.send(blocker) // This one goes into the entry of the push, and then to the back of the line.
	blocked, waiting := d.send(blocker), d.send(pop(api.MaxWait))
	d.send(push())
	d.commit()
	want(t, "jobs in the namespace of the push", d.jobs(waiting), 1)
	want(t, "jobs in the other", d.jobs(blocked), unanswered)
}

// tokenPush is a push in a session of the grant's.
func tokenPush(grant *api.Grant, namespace string, sentMs int64) *api.Command {
	cmd := push()
	session := append(grant.SessionPrefix(), bytes.Repeat([]byte{1}, api.SessionBytes)...)[:api.SessionBytes]
	cmd.Namespace, cmd.Id = namespace, &api.RequestId{Session: session, Number: 1, FirstSentMs: sentMs}
	_ = cmd.Address(func() string { return "any" }) // one effect has one route
	return cmd
}

// Encoded messages that follow each other are decoded as one, and of a field that comes twice the last counts.
func TestRightsAreJudgedOnWhatIsAppliedHoweverItIsEncoded(t *testing.T) {
	d, grant := newDesk(t), &api.Grant{Token: 7, Right: api.Right_RIGHT_WRITE, Namespace: "test"}
	own, foreign := tokenPush(grant, "test", d.Wall().UnixMilli()), tokenPush(grant, "other", d.Wall().UnixMilli())
	lone := &api.Command{Id: own.Id, Namespace: "test"}
	twoKinds := new(api.Effect)
	twoKinds.ProtoReflect().SetUnknown(slices.Concat(api.Encode(own.Effects[0]),
		api.Encode(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 1000}}})))
	for name, parts := range map[string][]*api.Command{
		"a second namespace":     {own, {Namespace: "other", Slot: foreign.Slot}},
		"a second session":       {own, {Id: &api.RequestId{Session: bytes.Repeat([]byte{2}, api.SessionBytes)}}},
		"an effect of two kinds": {lone, {Effects: []*api.Effect{twoKinds}}},
	} {
		call := &api.Call{Grant: grant}
		for _, part := range parts {
			call.Command = append(call.Command, api.Encode(part)...)
		}
		tag := d.submit(call)
		d.commit()
		var reply api.Reply
		want(t, name, reply.UnmarshalVT(d.answers[tag].Reply), nil)
		want(t, name, reply.Error.GetCode(), api.Code_CODE_DENIED)
	}
	tag := d.submit(&api.Call{Grant: grant, Command: api.Encode(own)})
	d.commit()
	want(t, "the plain command applies", d.reply(tag) != nil, true)
}

// BenchmarkACallOnItsWayToTheLog is a gateway's encoding of a call, and a leader's decoding and checking.
func BenchmarkACallOnItsWayToTheLog(b *testing.B) {
	for name, grant := range map[string]*api.Grant{"open": nil, "token": {Token: 7, Right: api.Right_RIGHT_WORKER, Namespace: "tidewell"}} {
		b.Run(name, func(b *testing.B) {
			sent := &api.Call{Tag: 1, Command: api.Encode(tokenPush(grant, "tidewell", 1)), Grant: grant}
			wire, decoder := make([]byte, sent.SizeVT()), new(partition.Decoder)
			b.ReportAllocs()
			for b.Loop() {
				var received api.Call
				_, _ = sent.MarshalToSizedBufferVT(wire[:sent.SizeVT()])
				if err := received.UnmarshalVTUnsafe(wire); err != nil {
					b.Fatal(err)
				}
				decoder.Decode(nil, &received)
			}
			b.ReportMetric(float64(len(wire)), "wire-bytes")
		})
	}
}
