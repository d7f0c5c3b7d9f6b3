package state

import "strings"

// maxFindings bounds the answers that Recall keeps.
const maxFindings = 4096

// Question names something that queries ask about a whole table, within the present namespace.
type Question struct {
	Table Table
	Name  string
	// Under is any number besides the table's rows on which the answer depends.
	Under uint64
}

type finding struct {
	namespace string
	Question
}

// Recall gives what find says, and keeps that for later queries until Outdate. Entries always find out for
// themselves, since their work may not depend on what is in memory.
func (tx *Tx) Recall(q Question, find func() bool) bool {
	if tx.applying {
		return find()
	}
	answer, known := tx.findings[finding{tx.Namespace, q}]
	if !known {
		answer = find()
		if tx.findings == nil || len(tx.findings) == maxFindings {
			tx.findings = map[finding]bool{}
		}
		q.Name = strings.Clone(q.Name)
		tx.findings[finding{strings.Clone(tx.Namespace), q}] = answer
	}
	return answer
}

// Outdate comes with every change that could alter an answer which Recall has kept.
func (tx *Tx) Outdate() { tx.findings = nil }
