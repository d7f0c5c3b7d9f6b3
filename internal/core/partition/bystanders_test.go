package partition_test

import "testing"

func TestANamespaceGetsNoMoreTurnsForHavingMoreClients(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.jam()
	for i := range 4000 {
		d.send(d.from(byte(3+i%200), push()))
	}
	var tags []uint64
	for range 50 {
		cmd := d.from(2, push())
		cmd.Namespace = "bystander"
		tags = append(tags, d.send(cmd))
	}
	d.commit()
	want(t, "the entry of its last command", d.answers[tags[len(tags)-1]].Index, d.answers[tags[0]].Index)
}

func TestAFloodsEntriesAreShortOnlyBesideAnotherNamespace(t *testing.T) {
	t.Parallel()
	for namespace, short := range map[string]bool{"test": false, "bystander": true} {
		d := newDesk(t)
		for range 8000 {
			d.send(push())
		}
		cmd := d.from(2, push())
		cmd.Namespace = namespace
		tag := d.send(cmd)
		d.commit()
		beside := 0
		for _, answer := range d.answers {
			if answer.Index == d.answers[tag].Index {
				beside++
			}
		}
		want(t, "a short entry for "+namespace, beside <= 256, short)
	}
}
