// Package view5 is the views as they were released with format 5. It is frozen: a replica that runs it must write the
// same rows and replies, and count the same work, as one of that release. So even its bugs stay.
//
// It applies a group's entries until the format is raised. That lets nodes of both releases share a cluster, and
// lets this one replay the end of an older log. Package view reads all of its rows, so the release after
// this one can delete the folder.
package view5

import "keelson.dev/keelson/internal/core/view"

// Format is the one whose entries this package applies.
const Format = 5

// These pass between a machine and its partition, and decide nothing that is stored.
type (
	Applied    = view.Applied
	Item       = view.Item
	Supervisor = view.Supervisor
)

// HeardAfter only reads, and a recovery must judge by the newest rules whatever the format is.
func (m *Machine) HeardAfter(asked view.Standpoints, found view.Overtaken) {
	view.New(m.store).HeardAfter(asked, found)
}
