package spelling

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// CanonicalEffects gives the effects with canonical payloads. It changes none of those that it is given.
func CanonicalEffects(effects []*api.Effect) []*api.Effect {
	effects = slices.Clone(effects)
	for i := range effects {
		effects[i] = proto.CloneOf(effects[i])
		switch e := effects[i].Kind.(type) {
		case *api.Effect_Put:
			e.Put.Value = Canonical(e.Put.Value)
		case *api.Effect_Append:
			for j, record := range e.Append.Records {
				e.Append.Records[j] = Canonical(record)
			}
		case *api.Effect_Push:
			if e.Push.RunId != "" {
				e.Push.Payload = CanonicalInput(e.Push.Payload)
			} else {
				e.Push.Payload = Canonical(e.Push.Payload)
			}
		case *api.Effect_Start:
			e.Start.Input = CanonicalInput(e.Start.Input)
		case *api.Effect_Signal:
			if e.Signal.Payload = Canonical(e.Signal.Payload); e.Signal.Start != nil {
				e.Signal.Start.Input = CanonicalInput(e.Signal.Start.Input)
			}
		}
	}
	return effects
}
