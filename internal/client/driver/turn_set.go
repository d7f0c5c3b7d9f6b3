package driver

import (
	"context"

	"keelson.dev/keelson/api"
)

// turnSet is one reader's turns on several keys.
type turnSet struct {
	driver  *Driver
	numbers map[keyName]uint64
}

func (s *turnSet) end() {
	for name, number := range s.numbers {
		go s.driver.endTurn(name, number)
	}
}

// TakeTurns reads several busy keys of one route, as hints, and gives one Turn for all of them. The keys must be sorted, so that no
// two readers wait for each other. The turns are not shared with other readers, since whether the command will apply cannot be
// guessed from one key. It stops at a key that comes without a turn.
func (d *Driver) TakeTurns(ctx context.Context, namespace string, keys []string) (values []*api.KeyValue, _ *Turn, _ error) {
	turn, wish := &Turn{set: &turnSet{d, map[keyName]uint64{}}}, api.Turn_TURN_FIRST_OF_SEVERAL
	for _, key := range keys {
		name := keyName{namespace, key}
		q := name.hintQuery()
		q.Turn, wish = wish, api.Turn_TURN_NEXT_OF_SEVERAL
		reply, err := d.Ask(ctx, q)
		if err != nil {
			turn.Pass()
			return nil, nil, err
		}
		if values = append(values, reply.GetKey()); reply.Turn == 0 {
			break
		}
		turn.set.numbers[name] = reply.Turn
	}
	return values, turn, nil
}
