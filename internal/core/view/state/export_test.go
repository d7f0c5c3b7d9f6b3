package state

// Collide gives one hash to all IDs. It must come before the first Get.
func (k *Kind[T]) Collide(tx *Tx) { tx.objects.byTable[k.table].(*objectTable[T]).factor = 0 }

// ForgetMisses makes visitors of the next misses.
func (k *Kind[T]) ForgetMisses(tx *Tx) { tx.objects.byTable[k.table].(*objectTable[T]).missed = nil }

// ObjectBytes is the memory that objects take.
func (tx *Tx) ObjectBytes() (clean, dirty int) { return tx.objects.bytes.clean, tx.objects.bytes.dirty }

const MaxDirtyBytes, MaxActiveBytes = maxDirtyBytes, maxActiveBytes

// ObjectLimit is how much the objects may take.
func (tx *Tx) ObjectLimit() int { return tx.objects.limit }
