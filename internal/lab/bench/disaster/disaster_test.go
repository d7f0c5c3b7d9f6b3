package disaster_test

import (
	"os"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/disaster"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/s3test"
)

func TestMain(m *testing.M) { os.Exit(s3test.Main(m)) }

func TestBookingsSurviveTheLossOfEveryDisk(t *testing.T) {
	server := s3test.Shared(t)
	err := disaster.Run(t.Context(), disaster.Options{
		Store:        cluster.Store{Address: "s3://" + s3test.Bucket + "/drill", Env: server.Environment(), Freeze: server.Freeze},
		BookingsPerS: 100, MarkEvery: time.Second, Freeze: time.Second, Seed: 1, Dir: t.TempDir(), Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
}
