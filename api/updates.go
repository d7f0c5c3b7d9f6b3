package api

import "fmt"

// IsFinal tells whether the update's outcome will never change again.
func (u *UpdateOutcome) IsFinal() bool { return u.GetStatus() >= UpdateOutcome_STATUS_ANSWERED }

func (k *checker) update(s *Signal) {
	k.optionalName("update's id", s.UpdateId)
	k.atMost("bytes of the payload's digest", len(s.PayloadDigest), MaxDigestBytes)
	k.require(s.UpdateId == "" || s.Key == "" && !s.BeforeStart,
		"an update has an id in place of a key, and cannot come before its run: send it with a start")
}

func (k *checker) answerUpdate(a *AnswerUpdate) {
	k.name("update's name", a.Name)
	k.name("update's id", a.UpdateId)
	k.value("update's answer", a.Result)
	k.failure(a.Failure)
	k.require(a.Failure == nil || len(a.Result) == 0, "an update is answered with a result or a failure, but not both")
}

func (k *checker) sources(w *Wait) {
	k.require(len(w.GetSources()) == 0 || w.Signal == "" && w.ChildRunId == "" && w.ChildUid == "", "a wait with sources names no other signal or child")
	k.atMost("signals, updates and children of one wait", len(w.GetSources()), MaxWaitSources)
	for _, source := range w.GetSources() {
		k.optionalName("signal's name", source.GetSignal())
		k.optionalName("child's run id", source.GetChildRunId())
		k.uid(source.GetChildUid())
		k.require((source.GetSignal() == "") != (source.GetChildRunId() == ""), "each source of a wait names either a signal or a child")
	}
}

// Describe puts the source into words.
func (s *Source) Describe() string {
	if s.GetSignal() != "" {
		return fmt.Sprintf("%q", s.Signal)
	}
	return fmt.Sprintf("the child %q", s.GetChildRunId())
}
