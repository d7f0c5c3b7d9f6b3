package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/flat"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

const (
	// warmEntryBytes are fetched at once, since an entry has left the processor's cache while it was being committed.
	warmEntryBytes = 32 << 10
	// groupItems are enough to keep the memory busy, and few enough for all that they name to stay in the processor's cache.
	groupItems = 24
	// A longer item is decoded only when its turn has come, since it can take far more memory then.
	maxGroupedBytes = 4 << 10
)

// lookahead decodes commands or messages a group at a time, and warms what the group names: see state.Warmer.
// An item is nil if it is long or malformed. The others are valid until the next group is decoded.
type lookahead struct {
	decoder  flat.Decoder
	warmer   state.Warmer
	commands [groupItems]*api.Command
	messages [groupItems]*workflowpb.Message
}

// command must be asked for each of all in turn.
func (l *lookahead) command(tx *state.Tx, all [][]byte, i int) (*api.Command, error) {
	if i%groupItems == 0 {
		l.decodeCommands(tx, all[i:min(i+groupItems, len(all))])
	}
	if cmd := l.commands[i%groupItems]; cmd != nil {
		return cmd, nil
	}
	return tx.Decoder.Command(all[i])
}

func (l *lookahead) decodeCommands(tx *state.Tx, group [][]byte) {
	l.reset()
	for j, data := range group {
		if len(data) > maxGroupedBytes {
			continue
		}
		if cmd, err := l.decoder.Command(data); err == nil {
			l.commands[j], tx.Namespace = cmd, cmd.Namespace
			foresight{tx, &l.warmer}.command(cmd)
			session.Warm(tx, &l.warmer, cmd)
		}
	}
	l.warmer.Finish(tx)
}

// message is command for relayed messages. It gives nil for one that is left to its view to decode.
func (l *lookahead) message(tx *state.Tx, all []*viewpb.RelayMessage, i int) *workflowpb.Message {
	if i%groupItems == 0 {
		l.decodeMessages(tx, all[i:min(i+groupItems, len(all))])
	}
	return l.messages[i%groupItems]
}

func (l *lookahead) decodeMessages(tx *state.Tx, group []*viewpb.RelayMessage) {
	l.reset()
	for j, relayed := range group {
		if relayed.View != viewpb.RelayMessage_VIEW_WORKFLOW || len(relayed.Body) > maxGroupedBytes {
			continue
		}
		if message, err := l.decoder.Message(relayed.Body); err == nil {
			l.messages[j], tx.Namespace = message, relayed.Namespace
			foresight{tx, &l.warmer}.message(message)
		}
	}
	l.warmer.Finish(tx)
}

func (l *lookahead) reset() {
	l.decoder.Reset()
	clear(l.commands[:])
	clear(l.messages[:])
}
