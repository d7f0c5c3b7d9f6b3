package check

import "keelson.dev/keelson/verify/record"

var (
	lamp     = record.Listed("lamp")
	readLamp = record.Item{Name: record.Added, Value: lamp}

	accepted  = record.Op{Number: 1}
	duplicate = record.Op{}
	inDoubt   = record.Op{Outcome: record.Unknown}
	tooLate   = record.Op{Outcome: record.NotApplied, Code: "run_ended"}
)

// send has the lamp sent, with the given answer.
func (s *story) send(answer record.Op) *record.Op {
	answer.Kind, answer.Name, answer.Value = record.Send, record.Cart, lamp
	return s.then(answer)
}

func (s *story) cart(steps ...record.Item) *record.Op {
	return s.then(record.Op{Kind: record.Holder, Client: record.Auditor, Name: record.Cart, Items: steps})
}

// listed ends the story, with a copy of the lamp undelivered for each reason.
func (s *story) listed(reasons ...string) {
	list := s.then(record.Op{Kind: record.Undelivered, Client: record.Auditor})
	for _, reason := range reasons {
		list.Items = append(list.Items, record.Item{Name: record.Cart, Value: lamp, Error: reason})
	}
}

var signalForgeries = []forgery{
	{"an unread signal vanishes", signalsAreReadOnceOrListed, func(s *story) {
		s.send(accepted)
		s.cart()
		s.listed(either(s, []string{"unread"}, nil)...)
	}},
	{"a signal is read and listed too", signalsAreReadOnceOrListed, func(s *story) {
		s.send(accepted)
		s.cart(readLamp)
		s.listed(either(s, nil, []string{"unread"})...)
	}},
	{"the next run reads a repeat", signalsAreReadOnceOrListed, func(s *story) {
		s.send(inDoubt)
		s.send(accepted)
		s.cart().Value = lamp // it read that, and continued as new
		s.cart(either(s, nil, []record.Item{readLamp})...)
		s.listed()
	}},
	{"a refused signal is read", signalsAreReadOnceOrListed, func(s *story) {
		s.send(either(s, inDoubt, tooLate))
		s.cart(readLamp)
		s.listed()
	}},
	{"a signal is set aside without a trace", signalsAreReadOnceOrListed, func(s *story) {
		s.send(accepted).Value = "garbled"
		s.cart(record.Item{Name: record.Added, Value: "garbled"}, record.Item{Name: record.SetAside})
		s.then(record.Op{Kind: record.Undelivered, Client: record.Auditor, Items: either(s, []record.Item{{Name: record.Cart, Value: "garbled", Error: "undecodable"}}, nil)})
	}},
	{"a sound signal is called malformed", misuseIsRefused, func(s *story) {
		s.send(record.Op{Outcome: record.NotApplied, Code: either(s, "not_found", "invalid")})
		s.audit(record.Scan, record.Stray)
	}},
	{"a sound signal is set aside", signalsAreReadOnceOrListed, func(s *story) {
		s.send(accepted)
		s.listed(either(s, "unread", "undecodable"))
	}},
	{"a signal with a start is left unread", signalsWithAStartReachARun, func(s *story) {
		s.send(accepted).Workflow = record.Cart
		s.then(record.Op{Kind: record.Control, Name: record.Cart, Value: "terminate", Outcome: either(s, record.Unknown, record.NotApplied)})
		s.listed("unread")
	}},
	{"a signal with a start is too late", signalsWithAStartReachARun, func(s *story) {
		s.send(either(s, inDoubt, tooLate)).Workflow = record.Cart
		s.listed()
	}},
	{"an unread signal is called delivered", repeatedSignalsAreToldTheTruth, func(s *story) {
		s.send(accepted)
		s.send(either(s, tooLate, duplicate)).Client = record.Auditor
		s.cart()
		s.listed("unread")
	}},
	{"a signal in doubt is called too late", repeatedSignalsAreToldTheTruth, func(s *story) {
		s.send(accepted)
		s.then(record.Op{Kind: record.Control, Name: record.Cart, Value: "terminate"})
		s.send(either(s, duplicate, tooLate)).Client = record.Auditor
		s.cart()
		s.listed("in_doubt")
	}},
	{"a signal is in doubt though its run ended in order", signalsAreReadOnceOrListed, func(s *story) {
		s.send(accepted)
		s.then(record.Op{Kind: record.Control, Name: record.Cart, Value: either(s, "terminate", "cancel")})
		s.cart()
		s.listed("in_doubt")
	}},
	{"the next run reads a signal that is in doubt", signalsAreReadOnceOrListed, func(s *story) {
		s.send(accepted)
		s.send(accepted)
		s.then(record.Op{Kind: record.Control, Name: record.Cart, Value: "terminate"})
		s.cart(readLamp)
		s.listed(either(s, "unread", "in_doubt"))
	}},
	{"a signal that was read is called too late in the end", repeatedSignalsAreToldTheTruth, func(s *story) {
		s.send(accepted)
		s.send(either(s, duplicate, tooLate)).Client = record.Auditor
		s.cart(readLamp)
		s.listed()
	}},
	{"a signal that was read is called too late at once", repeatedSignalsAreToldTheTruth, func(s *story) {
		s.send(accepted)
		s.send(either(s, duplicate, tooLate))
		s.cart(readLamp)
		s.cart()
		s.listed()
	}},
	{"a first copy is called a duplicate", repeatedSignalsAreToldTheTruth, func(s *story) {
		s.send(either(s, accepted, duplicate))
		s.send(either(s, duplicate, accepted))
		s.cart(readLamp)
		s.listed()
	}},
}
