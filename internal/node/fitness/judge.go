package fitness

import (
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodepb"
)

// The kinds of api.Ailment.
const (
	slowDisk  = "slow_disk"
	slowLinks = "slow_links"
	cutLinks  = "cut_links"
)

// A replica ails only if it is bad in itself, and also much worse than another. Nodes that are equally bad gain nothing by swapping.
const (
	// A disk is slow from slowSync on, if it takes syncRatio times as long as another. A leader commits without its own
	// disk, so it keeps the lead up to costlySync. From there on, a busy one nears the bound on applying ahead.
	slowSync   = 10 * time.Millisecond
	costlySync = 100 * time.Millisecond
	syncRatio  = 4
	// Links are slow if a round trip takes addedRoundTrip longer than a whole commit used to, and roundTripRatio
	// times as long as another replica's. So a node that has always been far away is not taken to be sick.
	addedRoundTrip = 15 * time.Millisecond
	roundTripRatio = 2
	// Full cores delay pings too, and commits far more. Links are then to blame only if a commit takes fewer than starvedTrips round trips.
	starvedTrips = 3
	// One cut link has two ends, and nothing tells which is to blame. A node with manyDetours is the likelier.
	manyDetours = 2
)

// verdict says how one replica is worse than another. It is zero if it is not.
type verdict struct {
	kind, detail string
	// costly is set if the replica should not lead.
	costly bool
}

func (v verdict) ailment() *api.Ailment {
	if v.kind == "" {
		return nil
	}
	return &api.Ailment{Kind: v.kind, Detail: v.detail}
}

// judge compares a replica with the one on another node. A round trip up to harmless is not held against it.
func judge(own *nodepb.Measurement, harmless time.Duration, node uint32, other *nodepb.Measurement) verdict {
	ownTrip, otherTrip := micros(own.RoundTripUs), micros(other.RoundTripUs)
	ownSync, otherSync := micros(own.BestSyncUs), micros(other.WorstSyncUs)
	switch {
	case otherTrip == 0:
	case own.Detours >= manyDetours && own.Detours > 2*other.Detours:
		return verdict{cutLinks, fmt.Sprintf("it has no link to %d nodes, against %d for node %d", own.Detours, other.Detours, node), true}
	case ownTrip > harmless && ownTrip > roundTripRatio*otherTrip:
		return verdict{slowLinks, fmt.Sprintf("its links are slow: a round trip takes %s, against %s on node %d", ms(ownTrip), ms(otherTrip), node), true}
	case otherSync != 0 && ownSync >= slowSync && ownSync > syncRatio*otherSync:
		detail := fmt.Sprintf("its disk is slow: a sync takes %s, against %s on node %d", ms(ownSync), ms(otherSync), node)
		return verdict{slowDisk, detail, ownSync >= costlySync}
	}
	return verdict{}
}

func micros(us int64) time.Duration { return time.Duration(us) * time.Microsecond }

func ms(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
