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

// putAmong writes a key under each of some prefixes, with others between them.
func (d *desk) putAmong(prefixes int) {
	for i := range prefixes / 5 {
		cmd := new(api.Command)
		for j := range 100 {
			key := fmt.Sprintf("{r}other/%d/%02d", i, j)
			if j%20 == 0 {
				key = fmt.Sprintf("{r}user%d/inbox", 5*i+j/20)
			}
			cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key}}})
		}
		d.send(cmd)
		d.commit()
	}
}

// catchUp has some watches come together, and go on until each has had so many changes. It gives the views' work for that.
func (d *desk) catchUp(prefixes int, from uint64, changes int) (work int) {
	before := d.p.ViewsWork()
	tags, got := map[int]uint64{}, map[int]int{}
	ask := func(i int, after uint64) {
		q := &api.Query_Changes{Changes: &api.Changes{Key: fmt.Sprintf("{r}user%d/", i), Prefix: true, After: &after}}
		tags[i] = d.ask(&api.Query{Namespace: "test", SlotEnd: api.Slots, Kind: q})
	}
	for i := range prefixes {
		ask(i, from)
	}
	for len(tags) > 0 {
		d.commit()
		for i := range prefixes {
			if page := d.reply(tags[i]).GetChanges(); page != nil {
				delete(tags, i)
				if got[i] += len(page.Changes); got[i] < changes {
					ask(i, page.Position)
				}
			}
		}
	}
	return d.p.ViewsWork() - before
}

// So they do after a change of leader. Each has changes of its own all over the gap.
func TestWatchesThatComeFromFarBackReadTheirGapOnce(t *testing.T) {
	const prefixes, changes = 200, 12
	work := func(watches int) int {
		d := newDesk(t)
		from := d.put("first")
		for range changes {
			d.putAmong(prefixes)
		}
		return d.catchUp(watches, from, changes)
	}
	if one, all := work(1), work(prefixes); all > 3*one {
		t.Errorf("one watch takes %d of work, and %d take %d", one, prefixes, all)
	}
}

func TestAWaitingWatchReadsOnlyItsOwnChangesHoweverManyComeAtOnce(t *testing.T) {
	d := newDesk(t)
	tag := d.watch("{r}a", d.put("first"))
	d.putMany(3000)
	cmd := new(api.Command)
	for i := range 20 {
		cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint("{r}a", i)}}})
	}
	before := d.p.ViewsWork()
	d.send(cmd)
	d.commit()
	want(t, "changes", len(d.reply(tag).GetChanges().GetChanges()), 20)
	want(t, "it has read its gap", d.p.ViewsWork()-before > d.putMany(200), false)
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

func TestASurplusWatchIsToldItsPositionNowAndThen(t *testing.T) {
	d := newDesk(t)
	after, answers := d.put("first"), 0
	const tries = 100
	for range tries {
		d.put("other")
		q := &api.Query{Namespace: "test", SlotEnd: api.Slots, WaitMs: 1000, Kind: &api.Query_Changes{Changes: &api.Changes{Key: "a", Prefix: true, After: &after}}}
		tag := d.submit(&api.Call{Query: api.Encode(q), Surplus: true})
		d.commit()
		if refusal := d.refusal(tag); refusal == nil {
			after, answers = d.reply(tag).GetChanges().Position, answers+1
		} else {
			want(t, "the refusal", refusal.Code, api.Code_CODE_OVERLOADED)
		}
		d.pass(api.MaxWait / 10)
	}
	want(t, "its answers", answers, tries/10)
}
