//go:build open

package halves_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson"
)

func keyInSlots(from, to int) string {
	for i := 0; ; i++ {
		if slot := int(crc32.ChecksumIEEE(fmt.Append(nil, "default", i)) % 16384); slot >= from && slot < to {
			return fmt.Sprint(i)
		}
	}
}

// Two nodes of three are killed in a split, and one comes back at once, with its disk and its witness.
func TestAMajorityServesBothHalvesAfterKillsInASplit(t *testing.T) {
	c, keys := startCluster(t, 3, 1), keelson.NewKeys[int]("")
	client := c.connect(keelson.Options{Addr: c.addrs()})
	for trial := range 6 {
		at := 15000 - 1000*trial
		key, dead, restarted := keyInSlots(at, at+1000), c.nodes[trial%3], c.nodes[(trial+1)%3]
		go c.run("cluster", "split", "1", "--at", fmt.Sprint(at), "--no-wait")
		for began := time.Now(); time.Since(began) < 5*time.Second; {
			if founding, _ := filepath.Glob(fmt.Sprint(restarted.dir, "/partition-", trial+2, "/scratch/*")); founding != nil {
				break
			}
		}
		dead.cmd.Process.Kill()
		restarted.kill()
		dead.kill()
		c.start(restarted)

		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		err := keys.Put(ctx, client, key, trial)
		cancel()
		if err != nil {
			status, _ := c.run("cluster", "status")
			t.Fatalf("two nodes of three are up, and none has rebooted: %v\n%s", err, status)
		}
		c.start(dead)
		c.retry("cluster", "wait")
	}
}
