package remote

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAnEchoLeavesOutTheDelayOfPingsAndNeverRunsAhead(t *testing.T) {
	began := time.Now()
	for name, clock := range map[string]func(time.Duration) (stamp, truth time.Duration){
		"pings that wait behind results": func(at time.Duration) (_, _ time.Duration) { return at - at%(20*time.Second)*3/4, at },
		"a slow clock":                   func(at time.Duration) (_, _ time.Duration) { return at - at/1000, at - at/1000 },
	} {
		var last *ping
		for at := time.Duration(0); at < time.Hour; at += time.Second {
			stamp, truth := clock(at)
			last = last.next(&api.RemotePing{ClockUs: stamp.Microseconds()}, began.Add(at))
			if age := truth - time.Duration(last.leastClockUs(began.Add(at)))*time.Microsecond; age < 0 || age > time.Second {
				t.Fatalf("with %s, the echo at %v is %v old", name, at, age)
			}
		}
	}
}
