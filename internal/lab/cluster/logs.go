package cluster

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// alarms are what no fault excuses in a node's log.
var alarms = regexp.MustCompile(`.*(replicas disagree|met a bug|DATA RACE).*`)

// CheckLogs fails if replicas found that their digests differ, or a request met a bug.
func CheckLogs(nodes []*Node) error {
	return parallel.Each(nodes, func(n *Node) error {
		log, err := os.ReadFile(n.Log)
		if errors.Is(err, os.ErrNotExist) && n.Outside() {
			return nil
		}
		if alarm := alarms.Find(log); alarm != nil {
			return fmt.Errorf("%s logged: %s", n.Name, alarm)
		}
		return err
	})
}
