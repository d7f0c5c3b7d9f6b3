package partition

import "keelson.dev/keelson/api"

// raiseReachesWorkersMs is ample time for a worker to hear of a raise. Until then it claims as the older format has it.
const raiseReachesWorkersMs = 60_000

var errOldWorker = api.Errorf(api.Code_CODE_INVALID, api.OldSDK)

// isOldWorkersClaim tells whether a command asks for runs on behalf of a worker that may begin a call without opening it.
func isOldWorkersClaim(cmd *api.Command, layout *api.Layout) bool {
	if layout.GetFormat() < 13 || cmd.GetId().GetFirstSentMs() < layout.RaisedMs+raiseReachesWorkersMs {
		return false
	}
	for _, effect := range cmd.Effects {
		if claim := effect.GetClaim(); claim != nil && !claim.OpensCalls {
			return true
		}
	}
	return false
}
