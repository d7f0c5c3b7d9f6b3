package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Topic stands for something that a request can wait on. It is a hash, so a wake-up only means
// "look again". 0 is no topic.
type Topic uint64

// TopicOf names a topic by any table of the view that owns it.
func TopicOf(table Table, namespace, name string) Topic {
	const odd = 0x9E3779B97F4A7C15
	return Topic((xxhash.Sum64String(namespace)+uint64(table))*odd^xxhash.Sum64String(name)) | 1
}

// WorkTopic is woken whenever a job or a run of the namespace becomes ready. Claims wait on it,
// since one claim takes from many queues and workflows.
func WorkTopic(namespace string) Topic { return TopicOf(Meta, namespace, "work") }

// Wake has the requests that wait on a topic look again after this entry.
func (tx *Tx) Wake(topic Topic) {
	// A batch of like commands wakes the same few topics over and over.
	const recent = 4
	if !slices.Contains(tx.woken[max(len(tx.woken)-recent, 0):], topic) {
		tx.woken = append(tx.woken, topic)
	}
}
