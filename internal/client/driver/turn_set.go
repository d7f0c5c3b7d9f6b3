package driver

import (
	"context"
	"time"

	"keelson.dev/keelson/api"
)

// turnSet is one reader's turns on several keys.
type turnSet struct {
	driver  *Driver
	numbers map[keyName]uint64
	// reserved is the number of one of them that keeps other writers out, or 0.
	reserved uint64
}

func (s *turnSet) end() {
	for name, number := range s.numbers {
		go s.driver.endTurn(name, number)
	}
}

// TakeTurns reads several busy keys of one route, as hints, and gives one Turn for all of them. The keys must be sorted, so that no
// two readers wait for each other. The turns are not shared with other readers, since whether the command will apply cannot be
// guessed from one key. It stops at a key that comes without a turn. A positive reserve is as in api.Query.
func (d *Driver) TakeTurns(
	ctx context.Context, namespace string, keys []string, reserve time.Duration,
) (values []*api.KeyValue, _ *Turn, _ error) {
	turn, wish := &Turn{set: &turnSet{driver: d, numbers: map[keyName]uint64{}}}, api.Turn_TURN_FIRST_OF_SEVERAL
	for _, key := range keys {
		name := keyName{namespace, key}
		q := name.hintQuery()
		q.Turn, wish = wish, api.Turn_TURN_NEXT_OF_SEVERAL
		q.ReserveMs = uint32(min(reserve, api.MaxReserveTime).Milliseconds())
		reply, err := d.Ask(ctx, q)
		if err != nil {
			turn.Pass()
			return nil, nil, err
		}
		if values = append(values, reply.GetKey()); reply.Turn == 0 {
			break
		}
		turn.set.numbers[name] = reply.Turn
		if reserve > 0 {
			turn.set.reserved = reply.Turn
		}
	}
	return values, turn, nil
}

// IsReserved tells whether a Turn from TakeTurns keeps other writers away from the first key.
func (t *Turn) IsReserved() bool { return t.set.reserved != 0 }
