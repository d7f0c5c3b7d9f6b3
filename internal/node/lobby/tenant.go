package lobby

import "sync/atomic"

// A tenant is whom some guests work for, such as the holder of one token. The rules for guests would let a tenant
// fill the pool with many light connections, and keep it for as long as those make progress or are replaced.
//
// So the pool has a reserve of half its size on top, which is only for tenants that hold little. A tenant must leave as much of
// the whole free as it would then have. One that is alone thus gets nothing of the reserve, and loses nothing to it.
type tenant struct {
	name string
	// pooled is the sum of what its guests have from the pool, and waits that of their waits.
	pooled, waits atomic.Int64

	// The lobby's mu guards these. waiters has the lightest first.
	guests  int
	waiters []*waiter
}

// WorkFor names the guest's tenant, which is "" for a stranger. A connection that serves several keeps the one that
// it has for as long as it holds or awaits memory from the pool, so that nobody can pass a debt on to another name.
func (g *Guest) WorkFor(name string) {
	g.mu.Lock()
	same := g.tenant.name == name
	g.mu.Unlock()
	if same {
		return
	}
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	pooled := l.fromPool(g.held)
	if g.gone || len(g.waiters) > 0 || g.waits > 0 || pooled > 0 && g.tenant.name != "" {
		return
	}
	from := g.tenant
	l.leaveTenant(from)
	if g.tenant = l.joinTenant(name); pooled > 0 {
		l.addPooled(g.tenant, pooled)
		l.addPooled(from, -pooled)
	}
}

// joinTenant counts one more guest. The caller holds l.mu.
func (l *Lobby) joinTenant(name string) *tenant {
	t := l.tenants[name]
	if t == nil {
		t = &tenant{name: name}
		l.tenants[name] = t
	}
	t.guests++
	return t
}

// leaveTenant counts one guest less. The caller holds l.mu.
func (l *Lobby) leaveTenant(t *tenant) {
	if t.guests--; t.guests == 0 {
		delete(l.tenants, t.name)
	}
}

// addPooled changes what a tenant has from the pool.
func (l *Lobby) addPooled(t *tenant, bytes int64) {
	l.pooled.Add(bytes)
	switch t.pooled.Add(bytes) {
	case bytes:
		l.holders.Add(1)
	case 0:
		l.holders.Add(-1)
	}
}

// fitsInReserve tells whether a tenant holds so little that it may have more, however full others have made the pool.
func (l *Lobby) fitsInReserve(t *tenant, bytes int64) bool {
	return l.pooled.Load()+bytes+t.pooled.Load()+bytes <= l.pool+l.pool/2
}

// isModest tells whether a tenant has less than an equal share of what is in use. Its guests are then not the cause of
// a shortage, and need not make way.
func (l *Lobby) isModest(t *tenant) bool { return t.pooled.Load()*l.holders.Load() < l.pooled.Load() }

// modestLast moves the guests of tenants that hold less than an equal share of the budget's use to the end. Otherwise a
// large request that has just begun would count for more than each of a crowd of idle connections. Strangers are never modest.
func modestLast(all []standing) []standing {
	var sum int64
	held := map[*tenant]int64{}
	for _, s := range all {
		held[s.tenant] += s.held + s.forStrangers
		sum += s.held + s.forStrangers
	}
	first, last := all[:0], []standing(nil)
	for _, s := range all {
		if s.tenant.name != "" && held[s.tenant]*int64(len(held)) < sum {
			last = append(last, s)
		} else {
			first = append(first, s)
		}
	}
	return append(first, last...)
}
