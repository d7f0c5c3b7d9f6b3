package simulation

import (
	"testing"
	"time"
)

// A leader is frozen, and the others readmit a node on another machine. That goes back to its first folder, and hears only the old leader wake.
func TestAWokenLeaderLetsNoLeftBehindFolderServe(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		deposed := n.leader(1).s
		moved := without(n.candidates(), deposed.id)[0]
		deposed.Pause()
		n.Net.Isolate(deposed.id)
		goBack := n.Node(moved).Relocate()
		n.start(moved)
		n.awaitServing(moved)
		n.awaitCommits(1, 1)
		goBack()
		n.Net.Heal()
		n.Net.Isolate(deposed.id, moved)
		n.start(moved)
		n.Run(time.Second)
		deposed.Resume()
		serves := n.RunUntil(3*time.Second, func() bool { return n.replica(moved, 1).partition.Serving() })
		n.require(!serves, oldDisks, "node %d serves from the folder that it had left behind", moved)
		n.Net.Heal()
	})
}
