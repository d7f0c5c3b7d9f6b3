//go:build baseline

package cli

import (
	"errors"

	"keelson.dev/keelson/internal/lab/cluster"
)

func localBucket() (_ cluster.Store, stop func(), _ error) {
	return cluster.Store{}, nil, errors.New("this Keelson has no archive")
}
