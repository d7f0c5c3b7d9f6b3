package partition_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestFollowersOfOneStreamShareOneRead(t *testing.T) {
	d := newDesk(t)
	add := func(records ...[]byte) {
		d.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: records}}})
		d.commit()
	}
	follow := func(namespace string, offset uint64, limit uint32) uint64 {
		read := &api.Read{Stream: "s", From: &api.Read_Offset{Offset: offset}, Epoch: new(uint64(0)), Limit: limit}
		return d.ask(&api.Query{Namespace: namespace, WaitMs: uint32(api.MaxWait.Milliseconds()), Kind: &api.Query_Read{Read: read}})
	}
	workFor := func(followers int, offset uint64) int {
		var tags []uint64
		for range followers {
			tags = append(tags, follow("test", offset, 10))
		}
		short, later, stranger := follow("test", offset, 1), follow("test", offset+1, 1), follow("other", offset+1, 1)
		d.commit()
		before := d.p.ViewsWork()
		add([]byte("a"), []byte("b"))
		for _, tag := range tags {
			want(t, "records", len(d.reply(tag).GetRead().GetRecords()), 2)
		}
		want(t, "records within a limit", len(d.reply(short).GetRead().GetRecords()), 1)
		for _, tag := range []uint64{later, stranger} {
			records := d.reply(tag).GetRead().GetRecords()
			want(t, "another reader has the first record", len(records) > 0 && string(records[0].Data) == "a", false)
		}
		return d.p.ViewsWork() - before
	}
	if one, many := workFor(1, 0), workFor(200, 2); many > 4*one {
		t.Errorf("an append took %d of work with one follower, and %d with 200", one, many)
	}
}
