package partition_test

import (
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

func (d *desk) put(key string) (version uint64) {
	return d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key}}}).GetPut().Version
}

// putMany writes keys that nobody watches, and gives the views' work for that.
func (d *desk) putMany(n int) (work int) {
	before := d.p.ViewsWork()
	for i := range n / 100 {
		cmd := new(api.Command)
		for j := range 100 {
			cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprintf("{r}other/%d/%02d", i, j)}}})
		}
		d.send(cmd)
		d.commit()
	}
	return d.p.ViewsWork() - before
}

func (d *desk) watch(prefix string, after uint64) (tag uint64) {
	changes := &api.Query_Changes{Changes: &api.Changes{Key: prefix, Prefix: true, After: &after}}
	tag = d.ask(&api.Query{Namespace: "test", SlotEnd: api.Slots, WaitMs: uint32(api.MaxWait.Milliseconds()), Kind: changes})
	d.commit()
	return tag
}

func TestAPutCostsNothingForTheWatchesOfOtherKeys(t *testing.T) {
	alone, d := newDesk(t), newDesk(t)
	alone.put("first")
	from := d.put("first")
	var watches []uint64
	for i := range 100 {
		watches = append(watches, d.watch(fmt.Sprint("user", i), from))
	}
	want(t, "work", d.putMany(1000)/1000, alone.putMany(1000)/1000)

	before := d.p.ViewsWork()
	version := d.put("user42/name")
	want(t, "it has read the others' changes", d.p.ViewsWork()-before > 20_000, false)
	for i, tag := range watches {
		if page := d.reply(tag).GetChanges(); i == 4 || i == 42 {
			want(t, "the change", page.Changes[0].Key.Version, version)
		} else {
			want(t, "another watch is answered", page != nil, false)
		}
	}
}

func TestAWatchThatComesBackReadsOnlyItsOwnChanges(t *testing.T) {
	d := newDesk(t)
	tag := d.watch("a", d.put("first"))
	d.put("a1")
	position := d.reply(tag).GetChanges().Position
	d.putMany(1000)
	version := d.put("a2")
	d.putMany(1000)
	before := d.p.ViewsWork()
	page := d.reply(d.watch("a", position)).GetChanges()
	want(t, "changes", len(page.Changes), 1)
	want(t, "the change", page.Changes[0].Key.Version, version)
	want(t, "it has read its gap", d.p.ViewsWork()-before > 20_000, false)
}

// So they do after a change of leader.
func TestWatchesThatComeFromFarBackReadTheirGapOnce(t *testing.T) {
	d := newDesk(t)
	from := d.put("first")
	d.putMany(1000)
	version := d.put("late")
	d.putMany(1000)
	before := d.p.ViewsWork()
	d.watch("user", from)
	once := d.p.ViewsWork() - before
	for i := range 100 {
		want(t, "an answer", d.reply(d.watch(fmt.Sprint("user", i), from+uint64(i))) != nil, false)
	}
	want(t, "the others have read it again", d.p.ViewsWork()-before > 2*once, false)
	want(t, "a change within it", d.reply(d.watch("la", from)).GetChanges().Changes[0].Key.Version, version)
}

// Its client would otherwise resume at another leader from a position that has left the window.
func TestAQuietWatchIsToldItsPositionWellWithinTheWindow(t *testing.T) {
	d, settings := newDesk(t), api.DefaultSettings()
	tag := d.watch("a", d.put("first"))
	settings.WatchWindowMs = 8000
	d.p.SetLayout(&api.Layout{Version: 2, Configured: 2, Settings: settings, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}})
	d.pass(5 * time.Second)
	want(t, "it is answered while nothing changes", d.reply(tag) != nil, false)
	version := d.put("other")
	d.pass(time.Second + 40*time.Millisecond)
	want(t, "its position", d.reply(tag).GetChanges().GetPosition(), version)
}

func TestAWatchIsWokenAfterARaise(t *testing.T) {
	all := &api.Partition{Id: 1, SlotEnd: api.Slots}
	d := foundDesk(t, 12, replica.Config{Group: 1}, all)
	for !d.leading {
		d.pass(replica.TickInterval)
	}
	tag := d.watch("a", d.put("first"))
	d.p.SetLayout(&api.Layout{Version: 2, Format: 13, Settings: api.DefaultSettings(), Partitions: []*api.Partition{all}})
	d.pass(time.Second)
	d.put("other")
	want(t, "the format", d.p.Format(), 13)
	version := d.put("a1")
	changes := d.reply(tag).GetChanges().GetChanges()
	want(t, "it has the change", len(changes) == 1 && changes[0].Key.Version == version, true)
}
