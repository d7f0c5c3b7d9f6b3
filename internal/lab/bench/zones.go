package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/cluster/delay"
)

// Zones are dealt in turn to the nodes that a benchmark starts, and likewise to the workers and then the generator.
var Zones = []string{"a", "b", "c"}

// AwayFromLeader, as Options.GeneratorZone, means a zone that the busiest partition's leader is not in at the start.
const AwayFromLeader = "away"

func zoneInTurn(turn int) string { return Zones[turn%len(Zones)] }

func (r *run) network() delay.Network {
	n := r.Workload.Network
	return delay.Network{
		RoundTrip: n.RoundTrip.Duration(), ZoneRoundTrip: n.ZoneRoundTrip.Duration(), Sync: n.Sync.Duration(), Read: n.Read.Duration(),
	}
}

func (r *run) checkNetwork() error {
	switch ownProcesses := r.Addr == "" && r.Listen == ""; {
	case !ownProcesses && r.network() != delay.Network{}:
		return errors.New("the benchmark can delay only processes that it starts itself: give --network '{}' to do without the file's network")
	case r.Addr != "" && len(r.LeaderZones) > 0:
		return errors.New("the benchmark can place leaders only in a cluster that it founds: use `keelson cluster configure --leader-zones`")
	case r.GeneratorZone == "":
		return nil
	case !ownProcesses:
		return errors.New("the benchmark can choose the generator's zone only if it starts the nodes and the generator itself")
	case r.GeneratorZone != AwayFromLeader && !slices.Contains(Zones, r.GeneratorZone):
		return fmt.Errorf("the generator's zone is %q, and must be one of %q, or %q", r.GeneratorZone, Zones, AwayFromLeader)
	}
	return nil
}

// placeGenerator turns GeneratorZone into one of Zones.
func (r *run) placeGenerator(ctx context.Context) error {
	if slices.Contains(Zones, r.GeneratorZone) {
		return nil
	}
	turn := r.Workload.Workers
	if r.GeneratorZone == AwayFromLeader {
		ctx, cancel := context.WithTimeout(ctx, aimTimeout)
		defer cancel()
		leader, err := r.cluster.Leader(ctx, r.byLoad(0)[0])
		if err != nil {
			return err
		}
		if zoneInTurn(turn) == leader.Zone {
			turn++
		}
		r.say("The busiest partition is led in zone %s, and the generator is in zone %s.", leader.Zone, zoneInTurn(turn))
	}
	r.GeneratorZone = zoneInTurn(turn)
	return nil
}

// announce tells the nodes where a part is, before it is told where they are. l is nil if it was started by hand.
func (c *crew) announce(l *local, hello part.Hello) error {
	if l == nil || l.zone == "" {
		return nil
	}
	if hello.PID == 0 {
		return fmt.Errorf("%s has not told its process id, without which its connections would escape the network and its faults", hello.Name)
	}
	return c.run.cluster.AddClient(hello.PID, l.zone)
}
