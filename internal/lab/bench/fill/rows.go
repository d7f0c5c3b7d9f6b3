package fill

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/storage/store"
)

// This file has all that a fill knows about the views' rows.

// clonedName matches a name of either kind. They all have one length, so a copy's rows are as long as its pattern's.
var clonedName = regexp.MustCompile(fmt.Sprintf(`[a-z][0-9]{%d}\x00`, workload.CloneDigits))

// kind is the sleepers, or the ended runs.
type kind struct {
	runs  int
	name  func(run int) string
	truck func(run int) int
	cargo func(run int) []byte
	// patterns have no rows if they are in another partition.
	patterns []pattern
}

func kindsOf(s *workload.Schedule) (ended, sleepers *kind) {
	ended = &kind{runs: s.Ended, name: workload.EndedName, truck: s.EndedTruck, cargo: func(int) []byte { return nil }}
	sleepers = &kind{runs: s.Clones(), name: s.BookingName, cargo: s.Cargo, truck: func(run int) int {
		b := s.Booking(run)
		return b.Trucks()[0]
	}}
	ended.patterns, sleepers.patterns = make([]pattern, workload.Patterns(ended.runs)), make([]pattern, workload.Patterns(sleepers.runs))
	return ended, sleepers
}

type pattern struct {
	rows []row
	// These are from its run's row.
	incarnation, digest []byte
	createdAtMs         int64
}

// marks are the bytes in which a copy differs from its pattern. All but the name are there so that it compresses no better than a real run.
type marks [4][]byte

const nameMark, cargoMark, incarnationMark, digestMark = 0, 1, 2, 3

// marksOf is given the pattern's incarnation and digest of its input.
func (k *kind) marksOf(run int, incarnation, digest []byte) *marks {
	if run >= len(k.patterns) {
		dice := rand.NewPCG(uint64(run), uint64(len(k.patterns)))
		incarnation, digest = scrambled(incarnation, dice), scrambled(digest, dice)
	}
	return &marks{
		nameMark: []byte(k.name(run)), cargoMark: base64.StdEncoding.AppendEncode(nil, k.cargo(run)), incarnationMark: incarnation, digestMark: digest,
	}
}

func scrambled(like []byte, dice *rand.PCG) []byte {
	random := make([]byte, len(like))
	for i := range random {
		random[i] = byte(dice.Uint64())
	}
	return random
}

// row is a pattern's key and then its value.
type row struct {
	body     []byte
	keyBytes int
	archived bool
	places   []markPlace
}

type markPlace struct{ mark, at int }

func (r *row) find(m *marks) {
	for mark, text := range m {
		for at := 0; len(text) > 0; at += len(text) {
			next := bytes.Index(r.body[at:], text)
			if next < 0 {
				break
			}
			at += next
			r.places = append(r.places, markPlace{mark, at})
		}
	}
}

func (r *row) appendCopy(to []byte, m *marks) []byte {
	start := len(to)
	to = append(to, r.body...)
	for _, place := range r.places {
		copy(to[start+place.at:], m[place.mark])
	}
	return to
}

// readPatterns gives each pattern the rows, of any table, that have its name in their keys.
func readPatterns(s *store.Store, p *api.Partition, kinds ...*kind) error {
	for key, value := range s.Scan([]byte{byte(state.Meta)}, []byte{math.MaxUint8}) {
		name := string(bytes.TrimSuffix(clonedName.Find(key), []byte{0}))
		for _, k := range kinds {
			if number := k.numberOf(name); number >= 0 && number < len(k.patterns) {
				k.patterns[number].rows = append(k.patterns[number].rows, row{body: slices.Concat(key, value), keyBytes: len(key)})
			} else if number >= 0 {
				return fmt.Errorf("it holds the clone %s already", name)
			}
		}
	}
	for _, k := range kinds {
		for number := range k.patterns {
			slot := api.NameSlot(api.DefaultNamespace, tidewell.Truck(workload.TruckName(k.truck(number))))
			if slot < p.Slot || slot >= p.SlotEnd {
				continue
			}
			if err := k.study(number); err != nil {
				return fmt.Errorf("the pattern %s: %w", k.name(number), err)
			}
		}
	}
	return nil
}

// numberOf is -1 if it has no run of that name.
func (k *kind) numberOf(name string) int {
	if name == "" {
		return -1
	}
	if number, err := strconv.Atoi(name[1:]); err == nil && number < k.runs && k.name(number) == name {
		return number
	}
	return -1
}

// study finds the marks in a pattern's rows.
func (k *kind) study(number int) error {
	p := &k.patterns[number]
	at := slices.IndexFunc(p.rows, func(r row) bool { return state.Key(r.body).Table() == workflow.Runs })
	if at < 0 {
		return fmt.Errorf("its run is not among its %d rows", len(p.rows))
	}
	var run workflowpb.Run
	if err := run.UnmarshalVT(p.rows[at].body[p.rows[at].keyBytes:]); err != nil {
		return err
	}
	p.incarnation, p.digest, p.createdAtMs, p.rows[at].archived = run.Incarnation, run.InputDigest, run.CreatedAtMs, run.Ending != nil
	own := k.marksOf(number, p.incarnation, p.digest)
	if !bytes.Contains(p.rows[at].body, own[cargoMark]) {
		return fmt.Errorf("its cargo of %d bytes does not lie in its run's row, so it cannot be cloned: lower job_bytes", len(k.cargo(number)))
	}
	for i := range p.rows {
		p.rows[i].find(own)
	}
	return nil
}

// countCopies brings up to date the rows that count live runs: the census, and the cohorts.
func countCopies(s *store.Store, sleepers *kind) {
	var all int64
	bySecond := map[uint64]uint64{}
	for number, p := range sleepers.patterns {
		if len(p.rows) > 0 {
			all += int64(copiesOf(number, sleepers.runs))
			bySecond[uint64(p.createdAtMs/1000)] += uint64(copiesOf(number, sleepers.runs))
		}
	}
	if all == 0 {
		return
	}
	census := tableNamed("census").Uint(uint64(workflow.Runs)).Name(workload.BookingWorkflow).In(state.WholePartition)
	before, _ := s.Get(census)
	var counts []byte
	for column := api.RunStatus(0); len(before) > 0; column++ {
		count, size := binary.Varint(before)
		if before = before[size:]; column == api.RunStatus_RUN_STATUS_WAITING {
			count += all
		}
		counts = binary.AppendVarint(counts, count)
	}
	s.Put(census, counts)

	for second, copies := range bySecond {
		key := tableNamed("cohorts").Uint(second).In(state.WholePartition)
		before, _ := s.Get(key)
		numbers := state.Parts(before)
		live, liveAfterMs := numbers.Uint(), numbers.Uint()
		uncounted := bytes.Repeat([]byte{math.MaxUint8}, len(numbers)) // are all parts of the second
		s.Put(key, state.Key(nil).Uint(live+copies).Uint(liveAfterMs).Bytes(uncounted...))
	}
}

// tableNamed begins a key of the default namespace.
func tableNamed(name string) state.Key {
	for table, schema := range view.Schemas() {
		if schema.Name == name {
			return state.Key{byte(table)}.Name(api.DefaultNamespace)
		}
	}
	panic("the views have no table " + name)
}
