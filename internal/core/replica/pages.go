package replica

import (
	"cmp"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// An offer of over defaultOfferFiles, which take about 8 MiB, might not fit in a message. Its list then comes in pages, which the
// receiver asks for one by one. The sender repeats only the first, and that has a lost request made again.
const (
	defaultOfferFiles = 256 << 10
	pagesPerOffer     = 8
)

// listing is what has come of an offer's pages.
type listing struct {
	offer uint64
	files []*replicapb.File
}

// sendOffer offers a peer its snapshot, if need be with only the page that begins at first.
func (r *Replica) sendOffer(p *peer, first uint32) {
	s := p.snapshot
	offer := &replicapb.Offer{Id: s.id, From: r.home.member, To: p.id, Term: r.term, State: s.state, Files: s.files}
	offer.Roster, offer.Refusals = r.roster.known, r.cfg.Refusals.count()
	if most := cmp.Or(r.cfg.OfferFiles, defaultOfferFiles); len(s.files) > most {
		rest := s.files[first:]
		offer.Files = nil
		offer.Page = &replicapb.Page{First: first, Total: uint32(len(s.files)), Files: rest[:min(len(rest), most/pagesPerOffer)]}
	}
	r.send(nodeOf(p.id), &replicapb.Message{Offer: offer})
}

// gatherPages gives the whole offer, or nil until its last page has come.
func (r *Replica) gatherPages(offer *replicapb.Offer) *replicapb.Offer {
	page, l := offer.Page, &r.listing
	if page == nil {
		return offer
	}
	if page.First == 0 && l.offer != offer.Id {
		*l = listing{offer: offer.Id}
	}
	if l.offer == offer.Id && int(page.First) == len(l.files) {
		l.files = append(l.files, page.Files...)
	} else if page.First != 0 {
		return nil
	}
	if len(l.files) < int(page.Total) {
		r.send(nodeOf(offer.From), &replicapb.Message{Fetch: &replicapb.Fetch{Offer: offer.Id, File: uint32(len(l.files)), Page: true}})
		return nil
	}
	whole := &replicapb.Offer{
		Id: offer.Id, From: offer.From, To: offer.To, Term: offer.Term, State: offer.State, Roster: offer.Roster, Refusals: offer.Refusals, Files: l.files,
	}
	*l = listing{}
	return whole
}
