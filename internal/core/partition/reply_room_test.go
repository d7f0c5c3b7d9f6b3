package partition_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// replyRoom is full or not as a test says, and notes how many answers its desk had got at each Give.
type replyRoom struct {
	d            *desk
	full         bool
	asked, taken int
	answered     []int
}

func (r *replyRoom) Take(bytes int) bool {
	if r.asked++; !r.full {
		r.taken += bytes
	}
	return !r.full
}

func (r *replyRoom) Give(bytes int) {
	r.taken, r.answered = r.taken-bytes, append(r.answered, len(r.d.answers))
}

func TestALargeReplyNeedsRoomUntilItsCallerHasIt(t *testing.T) {
	const large = 100_000
	d := newDesk(t)
	for key, size := range map[string]int{"small": 1000, "large": large} {
		d.send(&api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: make([]byte, size)}}}}})
		d.commit()
	}
	get := func(key string) (tag uint64) {
		tag = d.ask(&api.Query{Namespace: "test", Kind: &api.Query_Get{Get: &api.Get{Key: key}}})
		d.commit()
		return tag
	}
	room := &replyRoom{d: d, full: true}
	d.p.LimitRepliesWith(room)
	want(t, "bytes of the small value", len(d.reply(get("small")).GetKey().Value), 1000)
	want(t, "questions for room", room.asked, 0)
	want(t, "the large one's refusal", d.refusal(get("large")).GetCode(), api.Code_CODE_OVERLOADED)

	room.full = false
	want(t, "bytes of the large value", len(d.reply(get("large")).GetKey().Value), large)
	want(t, "room that is still taken", room.taken, 0)
	if len(room.answered) != 1 || room.answered[0] != len(d.answers) {
		t.Errorf("room was given back after %v answers of %d", room.answered, len(d.answers))
	}
}
