package spelling

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// A larger command is left as it is, since respelling may take 100 ns for each byte, on the loop of every replica.
const maxCommandBytes = 256 << 10

// CanonicalCommand gives a copy with canonical payloads, which is valid for as long as the Tx's scratch.
func CanonicalCommand(tx *state.Tx, cmd *api.Command) *api.Command {
	encoded := tx.Encode(cmd)
	if len(encoded) > maxCommandBytes {
		return cmd
	}
	respelled := state.Borrow[api.Command](tx)
	state.Decode(encoded, respelled)
	payload := func(data []byte) []byte { return canonical(data, tx.Scratch) }
	input := func(data []byte) []byte { return payload(orNothing(bareInput(data))) }
	stored := func(data []byte) []byte {
		if len(data) > 0 && data[0] != '{' && data[0] != '[' { // No SDK's JSON begins with a space, and a text may.
			return data
		}
		return payload(data)
	}
	for _, effect := range respelled.Effects {
		switch e := effect.Kind.(type) {
		case *api.Effect_Put:
			e.Put.Value = stored(e.Put.Value)
		case *api.Effect_Append:
			for j, record := range e.Append.Records {
				e.Append.Records[j] = stored(record)
			}
		case *api.Effect_Push:
			if e.Push.RunId != "" {
				e.Push.Payload = input(e.Push.Payload)
			} else {
				e.Push.Payload = stored(e.Push.Payload)
			}
		case *api.Effect_Start:
			e.Start.Input = input(e.Start.Input)
		case *api.Effect_Signal:
			if e.Signal.Payload = payload(orNothing(e.Signal.Payload)); e.Signal.Start != nil {
				e.Signal.Start.Input = input(e.Signal.Start.Input)
			}
		}
	}
	return respelled
}
