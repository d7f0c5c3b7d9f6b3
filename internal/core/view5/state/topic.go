package state

import "slices"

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
