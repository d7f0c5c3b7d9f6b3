package view_test

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// model is keys, streams and queues in the plainest terms: no indexes, no agenda and nothing left
// for later. It learns the numbers that are the views' to choose from their answers, and checks
// only what is promised about them.
type model struct {
	state.Time
	t       tester
	term    uint64
	keys    map[string]modelKey
	changes []modelChange
	streams map[string]modelStream
	// jobs are in the order in which they were pushed or redriven.
	jobs             []modelJob
	defaultRetention int64
	// aging is what retention has counted up to each log time. Of an outage, that is all but the rounding.
	aging map[int64]int64
	// highest is the highest version, job number or token so far, and moment orders becoming ready.
	highest, moment uint64
}

type modelKey struct {
	value     string
	version   uint64
	expiresAt int64
}

type modelChange struct {
	key     string
	to      modelKey
	deleted bool
	at      int64
}

type modelStream struct {
	records    []*api.Record
	end        uint64
	own        *api.Retain
	provenance api.Provenance
}

type modelJob struct {
	push                 *api.Push
	id, lease, lastError string
	attempts             uint32
	notBefore, leaseEnd  int64
	readySince           uint64 // 0 unless it is ready
	dead                 bool
}

func (m *model) clone() *model {
	c := *m
	c.keys, c.streams = maps.Clone(m.keys), maps.Clone(m.streams)
	c.changes, c.jobs = slices.Clone(m.changes), slices.Clone(m.jobs)
	return &c
}

// fresh checks a number that the views gave. In a command that they refused there is none.
func (m *model) fresh(n uint64) uint64 {
	if n == 0 {
		return math.MaxUint64
	}
	if n <= m.highest {
		m.t.Fatalf("the number %d is not above the earlier %d", n, m.highest)
	}
	m.highest = n
	return n
}

// begin starts an entry.
func (m *model) begin(at state.Time) {
	m.aging[at.Now] = m.aging[m.Now] + max(at.Steady-m.Steady, at.Now-m.Now-1)
	m.Time = at
	for name, key := range m.keys {
		if key.expiresAt != 0 && key.expiresAt <= m.Now {
			m.remove(name)
		}
	}
	m.retain()
}

func (m *model) remove(name string) {
	delete(m.keys, name)
	m.changes = append(m.changes, modelChange{key: name, deleted: true, at: m.Now})
}

func (m *model) set(name string, key modelKey) {
	m.keys[name] = key
	m.changes = append(m.changes, modelChange{key: name, to: key, at: m.Now})
}

func (m *model) retain() {
	for name, s := range m.streams {
		limits := cmp.Or(s.own, &api.Retain{MaxAgeMs: m.defaultRetention})
		for len(s.records) > 0 && (limits.MaxAgeMs > 0 && m.aging[m.Now]-m.aging[s.records[0].TimeMs] > limits.MaxAgeMs ||
			limits.MaxBytes > 0 && s.bytes() > limits.MaxBytes) {
			s.records = s.records[1:]
		}
		m.streams[name] = s
	}
}

func (s modelStream) bytes() (n uint64) {
	for _, record := range s.records {
		n += uint64(len(record.Data))
	}
	return n
}

// due is what happens to jobs between an entry's commands and its polls.
func (m *model) due() {
	for i := range m.jobs {
		if j := &m.jobs[i]; j.lease != "" && j.leaseEnd <= m.Steady {
			j.fail(0)
		}
	}
	m.moment++
	for i := range m.jobs {
		if j := &m.jobs[i]; j.notBefore <= m.Now {
			j.notBefore = 0
		}
	}
	m.promote()
}

// promote makes ready each job that nothing holds back.
func (m *model) promote() {
	ahead := make(map[[2]string]bool)
	for i := range m.jobs {
		j := &m.jobs[i]
		if j.dead {
			continue
		}
		order := [2]string{j.push.Queue, j.push.OrderKey}
		if !ahead[order] && j.lease == "" && j.notBefore == 0 && j.readySince == 0 {
			j.readySince = m.moment
		}
		ahead[order] = j.push.OrderKey != ""
	}
}

// unblock ends the delay of the job behind one that has just finished, if its time has come.
func (m *model) unblock(finished *api.Push) {
	for i := range m.jobs {
		j := &m.jobs[i]
		if finished.OrderKey != "" && !j.dead && j.push.Queue == finished.Queue && j.push.OrderKey == finished.OrderKey {
			if j.notBefore <= m.Now {
				j.notBefore = 0
			}
			return
		}
	}
}

func (j *modelJob) fail(notBefore int64) {
	j.lease, j.notBefore = "", notBefore
	if j.attempts >= cmp.Or(j.push.MaxAttempts, api.DefaultAttempts) {
		j.dead, j.notBefore = true, 0
	}
}

func (m *model) after(delayMs int64) int64 {
	if delayMs == 0 {
		return 0
	}
	return m.Now + delayMs + 1
}

// command returns the model after a command, and the code with which it must be refused, if any.
func (m *model) command(cmd *api.Command, reply *api.Reply) (*model, api.Code) {
	for _, condition := range cmd.Conditions {
		if code := m.judge(condition); code != 0 {
			return m, code
		}
	}
	next := m.clone()
	for i, effect := range cmd.Effects {
		var result *api.Result
		if i < len(reply.Results) {
			result = reply.Results[i]
		}
		next.moment++
		if code := next.apply(effect, result); code != 0 {
			return m, code
		}
		next.promote()
		next.retain()
	}
	return next, 0
}

func unless(ok bool, code api.Code) api.Code {
	if ok {
		return 0
	}
	return code
}

func (m *model) judge(c *api.Condition) api.Code {
	switch kind := c.Kind.(type) {
	case *api.Condition_Key:
		n, numeric := m.number(kind.Key.Key)
		inBounds := kind.Key.AtLeast == nil && kind.Key.AtMost == nil || numeric && within(n, kind.Key.AtLeast, kind.Key.AtMost)
		return unless(inBounds && m.is(kind.Key.Key, kind.Key.Version, kind.Key.Value), api.Code_CODE_CONFLICT)
	case *api.Condition_Stream:
		return unless(m.streams[kind.Stream.Stream].end == kind.Stream.End, api.Code_CODE_CONFLICT)
	}
	return unless(m.held(c.GetLease().Lease) >= 0, api.Code_CODE_LEASE_LOST)
}

func (m *model) is(name string, version *uint64, value []byte) bool {
	key, exists := m.keys[name]
	return (version == nil || *version == key.version) && (value == nil || exists && string(value) == key.value)
}

func (m *model) number(name string) (int64, bool) {
	key, exists := m.keys[name]
	n, err := strconv.ParseInt(key.value, 10, 64)
	return n, !exists || err == nil
}

func within(n int64, least, most *int64) bool {
	return (least == nil || n >= *least) && (most == nil || n <= *most)
}

func (m *model) held(lease string) int {
	return slices.IndexFunc(m.jobs, func(j modelJob) bool { return j.lease == lease && m.Steady < j.leaseEnd })
}

func (m *model) expect(result *api.Result, ok bool) {
	m.t.Helper()
	if result != nil && !ok {
		m.t.Fatalf("the model does not agree with the result %v", result)
	}
}

// apply is given no result if the views refused the command.
func (m *model) apply(e *api.Effect, result *api.Result) api.Code {
	switch kind := e.Kind.(type) {
	case *api.Effect_Put:
		put := kind.Put
		if !m.is(put.Key, put.IfVersion, put.IfValue) {
			return api.Code_CODE_CONFLICT
		}
		m.set(put.Key, modelKey{string(put.Value), m.fresh(result.GetPut().GetVersion()), m.after(put.TtlMs)})
	case *api.Effect_Delete:
		if !m.is(kind.Delete.Key, kind.Delete.IfVersion, nil) {
			return api.Code_CODE_CONFLICT
		}
		_, exists := m.keys[kind.Delete.Key]
		m.expect(result, result.GetDelete().GetExisted() == exists)
		if exists {
			m.remove(kind.Delete.Key)
		}
	case *api.Effect_Add:
		add := kind.Add
		n, numeric := m.number(add.Key)
		n += add.Delta
		if !numeric || !within(n, add.Min, add.Max) {
			return api.Code_CODE_OUT_OF_BOUNDS
		}
		m.expect(result, result.GetAdd().GetNumber() == n)
		m.set(add.Key, modelKey{strconv.FormatInt(n, 10), m.fresh(result.GetAdd().GetVersion()), m.keys[add.Key].expiresAt})
	case *api.Effect_Append:
		return m.append(kind.Append, result)
	case *api.Effect_Retain:
		s := m.streams[kind.Retain.Stream]
		s.own = kind.Retain
		m.streams[kind.Retain.Stream] = s
	default:
		return m.applyToQueue(e, result)
	}
	return 0
}

func (m *model) append(a *api.Append, result *api.Result) api.Code {
	s := m.streams[a.Stream]
	if a.IfEnd != nil && *a.IfEnd != s.end {
		return api.Code_CODE_CONFLICT
	}
	m.expect(result, result.GetAppend().GetFirstOffset() == s.end)
	if s.provenance.Term != m.term {
		s.provenance = api.Provenance{Term: m.term, From: s.end, Before: s.provenance.Term}
	}
	for _, data := range a.Records {
		s.records = append(slices.Clip(s.records), &api.Record{Offset: s.end, TimeMs: m.Now, Data: data})
		s.end++
	}
	m.expect(result, result.GetAppend().GetEnd() == s.end)
	m.streams[a.Stream] = s
	return 0
}

func (m *model) applyToQueue(e *api.Effect, result *api.Result) api.Code {
	switch kind := e.Kind.(type) {
	case *api.Effect_Push:
		id := result.GetPush().GetJobId()
		number, route, _ := api.ParseJobID(id)
		m.fresh(number)
		m.expect(result, route == kind.Push.JobRoute())
		m.jobs = append(m.jobs, modelJob{push: kind.Push, id: id, notBefore: m.after(kind.Push.DelayMs)})
	case *api.Effect_Pop:
		if result != nil {
			m.pop(kind.Pop, result)
		}
	case *api.Effect_Redrive:
		return m.redrive(kind.Redrive, result)
	default:
		return m.useLease(e)
	}
	return 0
}

func (m *model) useLease(e *api.Effect) api.Code {
	_, lease := e.Describe()
	i := m.held(lease)
	if i < 0 {
		return api.Code_CODE_LEASE_LOST
	}
	j, push := &m.jobs[i], m.jobs[i].push
	switch kind := e.Kind.(type) {
	case *api.Effect_Ack:
		m.jobs = slices.Delete(m.jobs, i, i+1)
		m.unblock(push)
	case *api.Effect_Extend:
		j.leaseEnd = max(j.leaseEnd, m.Steady+cmp.Or(kind.Extend.LeaseMs, 30_000)+1)
	case *api.Effect_Release:
		delay := int64(1000) << (j.attempts - 1)
		if kind.Release.DelayMs != nil {
			delay = *kind.Release.DelayMs
		}
		j.lastError = kind.Release.Error
		j.fail(m.after(delay))
		if j.dead {
			m.unblock(push)
		}
	}
	return 0
}

func (j modelJob) poppable(pop *api.Pop) bool {
	return j.readySince != 0 && j.push.Queue == pop.Queue &&
		(pop.Route == "" || pop.Route == j.push.JobRoute() && (j.push.RunId == "" || j.push.Route != ""))
}

// pop accepts any turn between fairness keys. The ready package's tests look at that.
func (m *model) pop(pop *api.Pop, result *api.Result) {
	jobs, limit := result.GetPop().GetJobs(), int(max(pop.Limit, 1))
	for _, got := range jobs {
		i := slices.IndexFunc(m.jobs, func(j modelJob) bool { return j.id == got.Id && j.poppable(pop) })
		m.expect(result, i >= 0)
		j := &m.jobs[i]
		m.expect(result, !slices.ContainsFunc(m.jobs, func(o modelJob) bool {
			return o.poppable(pop) && (o.push.Priority > j.push.Priority ||
				o.push.Priority == j.push.Priority && o.push.FairnessKey == j.push.FairnessKey && o.readySince < j.readySince)
		}))
		j.attempts++
		j.readySince, j.lease, j.leaseEnd = 0, got.Lease, m.Steady+cmp.Or(pop.LeaseMs, 30_000)+1
		secret, _, _, _ := api.ParseLease(got.Lease)
		m.expect(result, j.matches(got) && got.Lease == api.Lease(secret, j.id) && secret != m.fresh(got.FencingToken))
	}
	left := slices.ContainsFunc(m.jobs, func(j modelJob) bool { return j.poppable(pop) })
	m.expect(result, len(jobs) == limit || len(jobs) < limit && !left)
}

func (j modelJob) matches(got *api.Job) bool {
	return got.Id == j.id && bytes.Equal(got.Payload, j.push.Payload) && got.Attempt == j.attempts && got.LastError == j.lastError &&
		got.Queue == j.push.Queue && got.Priority == j.push.Priority && got.OrderKey == j.push.OrderKey
}

func (m *model) deadLetters(queue string) []modelJob {
	dead := slices.DeleteFunc(slices.Clone(m.jobs), func(j modelJob) bool { return !j.dead || j.push.Queue != queue })
	slices.SortFunc(dead, func(a, b modelJob) int { return cmp.Or(len(a.id)-len(b.id), cmp.Compare(a.id, b.id)) })
	return dead
}

func (m *model) redrive(redrive *api.Redrive, result *api.Result) api.Code {
	dead := slices.DeleteFunc(m.deadLetters(redrive.Queue), func(j modelJob) bool { return redrive.JobId != "" && j.id != redrive.JobId })
	if redrive.JobId != "" && len(dead) == 0 {
		return api.Code_CODE_NOT_FOUND
	}
	n := min(len(dead), api.PageLimit(redrive.Limit))
	m.expect(result, int(result.GetRedrive().GetJobs()) == n && result.GetRedrive().GetMore() == (n < len(dead)))
	for _, j := range dead[:n] {
		j.dead, j.attempts = false, 0
		m.jobs = append(slices.DeleteFunc(m.jobs, func(o modelJob) bool { return o.id == j.id }), j)
	}
	return 0
}
