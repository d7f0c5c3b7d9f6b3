package replica

import "slices"

// Every entry begins with its format, and a group's format is that of its last entry. So a raise is
// nothing but the first entry with a higher number, and a program that does not know it stops there.

// Format is that of the last applied entry.
func (r *Replica) Format() uint32 { return r.format }

// Raise names the format that the group should have. A leader goes on to it once every member has said
// that it knows it. Only one that has long been silent is not waited for, so call this only for a format
// that every node has claimed, and that it will refuse to run without.
func (r *Replica) Raise(to uint32) { r.wantedFormat = min(to, r.cfg.Knows) }

func (r *Replica) isRaising() bool { return r.leader.leading && r.leader.format < r.wantedFormat }

// raise logs the first entry of the wanted format, once all members are ready for it.
func (r *Replica) raise() {
	l := &r.leader
	unready := func(p *peer) bool { return p.knows < r.wantedFormat && !r.silent(p) }
	if !r.isRaising() || l.lastTable > r.applied.index || slices.ContainsFunc(r.peers, unready) {
		return
	}
	before := l.format
	l.format = r.wantedFormat
	if _, err := r.propose(kindDigest, nil); err != nil {
		l.format = before
		return
	}
	r.logger.Info("raised the format", "from", before, "to", l.format)
}
