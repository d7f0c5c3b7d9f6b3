package replica

const MaxUnsyncedBytes = maxUnsyncedBytes
