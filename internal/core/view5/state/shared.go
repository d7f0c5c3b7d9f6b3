package state

import current "keelson.dev/keelson/internal/core/view/state"

// These pass between a machine and its partition, and decide nothing that is stored.
type (
	Table   = current.Table
	Topic   = current.Topic
	Tally   = current.Tally
	Subject = current.Subject
)

// TopicOf names a topic as the partition does.
func TopicOf(table Table, namespace, name string) Topic {
	return current.TopicOf(table, namespace, name)
}
