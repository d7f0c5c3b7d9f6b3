package driver

import "keelson.dev/keelson/api"

// HasFormat tells whether the cluster has been raised to this format, or a later one. From then on a command may use what
// came with it: the Driver waits for a partition that has yet to follow.
func (d *Driver) HasFormat(format uint32) bool { return d.Layout().GetFormat() >= format }

// isRetryable tells whether the very same request will soon get past a refusal. A leader can hear of a raise later than its client.
func (d *Driver) isRetryable(refusal *api.Error) bool {
	return refusal.Code.Retryable() || refusal.NeedsFormat != 0 && d.HasFormat(refusal.NeedsFormat)
}

// signalDigestsSince is the first format in which signals with one key are compared.
const signalDigestsSince = 10

// dropEarlyDigests is here since not every sealer knows the format. That of a thin client does not.
func (d *Driver) dropEarlyDigests(cmd *api.Command) {
	for _, effects := range [...][]*api.Effect{cmd.Effects, cmd.Step.GetSent()} {
		for _, effect := range effects {
			if s := effect.GetSignal(); s.GetKey() != "" && s.PayloadDigest != nil && !d.HasFormat(signalDigestsSince) {
				s.PayloadDigest = nil
			}
		}
	}
}
