package fault

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/gateway"
)

// silenceTime is about how long a gateway takes to give up a connection whose replies are lost.
const silenceTime = 600 * time.Millisecond

// Receipts brings DropReplies to a link between nodes, which must go on carrying Raft's messages. A batch arrives and applies, and
// its receipt is lost. A connection that lives cannot lose a frame unnoticed, so the sender is later told to try again, as by a break.
func (in *Injector) Receipts(link gateway.Sender) gateway.Sender { return &receipts{link, in} }

type receipts struct {
	link gateway.Sender
	in   *Injector
}

func (r *receipts) Answer(answers []*api.Answer) {
	if !r.in.hit(droppedReply, r.in.present().DropReplies) {
		r.link.Answer(answers)
		return
	}
	lost := make([]*api.Answer, len(answers))
	for i, answer := range answers {
		lost[i] = &api.Answer{Tag: answer.Tag, Reply: api.Errorf(api.Code_CODE_UNAVAILABLE, "the receipt was lost").Encoded()}
	}
	time.AfterFunc(silenceTime, func() { r.link.Answer(lost) })
}
