//go:build !baseline

package cli

import (
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/s3test"
)

// localBucket starts an S3 server on this machine.
func localBucket() (_ cluster.Store, stop func(), _ error) {
	server, stop, err := s3test.Start()
	if err != nil {
		return cluster.Store{}, nil, err
	}
	return cluster.Store{Address: "s3://" + s3test.Bucket + "/tidewell", Env: server.Environment(), Freeze: server.Freeze}, stop, nil
}
