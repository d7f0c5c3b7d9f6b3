package driver

import "keelson.dev/keelson/api"

// HasFormat tells whether the cluster has been raised to this format, or a later one. From then on a command may use what
// came with it: the Driver waits for a partition that has yet to follow.
func (d *Driver) HasFormat(format uint32) bool { return d.Layout().GetFormat() >= format }

// isRetryable tells whether the very same request will soon get past a refusal. A leader can hear of a raise later than its client.
func (d *Driver) isRetryable(refusal *api.Error) bool {
	return refusal.Code.Retryable() || refusal.NeedsFormat != 0 && d.HasFormat(refusal.NeedsFormat)
}
