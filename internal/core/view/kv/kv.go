// Package kv is the view of keys: versioned values that can expire, and the log of their changes.
//
// A key whose time has come is absent for every read and write from that moment. Its row goes, and
// the expiry enters the change log, when the agenda gets to it or when the key is next written.
package kv

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The view's tables. Rows of Values and ChangeLogs come due.
const (
	Values = state.KVTables + iota
	ChangeLogs
	changes
)

// The sum leaves out what only a write can change, since the change log takes that into the digest.
var keys = state.NewKind(Values, state.ByName, func(now, _ *viewpb.KeyWrite) state.Sum {
	return state.Sum(now.Version).Of(uint64(now.ExpiresAtMs))
})

// absent stands for the row of a key that has expired. Nothing writes to it.
var absent viewpb.KeyWrite

// entry is a key as it is stored, which may have expired. Its version is 0 if it has no row.
type entry struct {
	name   string
	object *state.Object[viewpb.KeyWrite]
	row    *viewpb.KeyWrite
}

func (e *entry) load(tx *state.Tx, name string) {
	e.name, e.object = name, keys.Get(tx, tx.ID(name))
	e.row = &e.object.Value
}

// loadForWrite first settles an expiry that the agenda has not reached, so that watches see it.
func (e *entry) loadForWrite(tx *state.Tx, name string) {
	e.load(tx, name)
	if expired(tx, e.row) {
		e.remove(tx, e.row.ExpiresAtMs)
	}
}

// expired is never true of a key that stands for an idempotency key. Only Expire ends such a key, so that
// a raised retention cannot bring back one that has been read as absent.
func expired(tx *state.Tx, row *viewpb.KeyWrite) bool {
	return !row.Once && row.ExpiresAtMs != 0 && row.ExpiresAtMs <= tx.Now && tx.Proven(row.Doubt) <= tx.Now
}

func (e *entry) set(tx *state.Tx, value []byte, expiresAt int64, doubt *viewpb.Doubt, ttlVersion uint64) (version uint64) {
	tx.Reschedule(state.Deadlines, e.object.Key(), e.row.ExpiresAtMs, expiresAt)
	e.object.Edit()
	write := e.row
	*write = viewpb.KeyWrite{Version: tx.Next(), AgingMs: tx.Aging(), ExpiresAtMs: expiresAt, Value: value}
	valueEnd := write.SizeVT() // The other fields have higher numbers, and so are encoded after the value.
	write.Doubt = doubt
	write.TtlVersion = ttlVersion
	write.Once = expiresAt != 0 && strings.HasPrefix(e.name, api.OncePrefix)
	logged := logChange(tx, e, write)
	// The value lies in the command. The object keeps the copy in its encoded row.
	if write.Value = nil; len(value) > 0 {
		write.Value = logged[valueEnd-len(value) : valueEnd : valueEnd]
	}
	e.object.SaveEncoded(logged)
	return write.Version
}

// remove is given the time at which the key is on the agenda.
func (e *entry) remove(tx *state.Tx, scheduledMs int64) {
	write := viewpb.KeyWrite{Version: tx.Next(), AgingMs: tx.Aging(), Deleted: true}
	e.object.Delete()
	tx.Reschedule(state.Deadlines, e.object.Key(), scheduledMs, 0)
	logChange(tx, e, &write)
}

// postpone is for a key that has just been taken off the agenda.
func (e *entry) postpone(tx *state.Tx, expiresAt int64) {
	tx.Reschedule(state.Deadlines, e.object.Key(), 0, expiresAt)
	e.object.Edit()
	e.row.ExpiresAtMs = expiresAt
	e.object.Save()
}

func keyValue(name string, row *viewpb.KeyWrite) *api.KeyValue {
	return &api.KeyValue{Key: name, Value: row.Value, Version: row.Version, ExpiresAtMs: row.ExpiresAtMs}
}

// Get reads a key. Its version is 0 if it is absent.
func Get(tx *state.Tx, name string) *api.KeyValue {
	var e entry
	e.loadLive(tx, name)
	return keyValue(name, e.row)
}

func (e *entry) loadLive(tx *state.Tx, name string) {
	e.load(tx, name)
	if expired(tx, e.row) {
		e.row = &absent
	}
}

// Judge says why a condition does not hold, if it does not.
func Judge(tx *state.Tx, c *api.KeyCondition) *api.Error {
	var e entry
	e.loadLive(tx, c.Key)
	if err := unsure(tx, c.Key, e.row); err != nil {
		return err
	}
	if err := e.expect(c.Version, c.Value); err != nil || c.AtLeast == nil && c.AtMost == nil {
		return err
	}
	n, ok := e.number()
	if !ok {
		return e.refuse(api.Code_CODE_CONFLICT, notNumber)
	}
	if bound := outside(n, c.AtLeast, c.AtMost); bound != "" {
		return e.refuse(api.Code_CODE_CONFLICT, "is %d, and must be %s", n, bound)
	}
	return nil
}

// Put writes a key, if it is as the put expects.
func Put(tx *state.Tx, put *api.Put) (*api.PutResult, *api.Error) {
	var e entry
	e.loadForWrite(tx, put.Key)
	if err := e.expect(put.IfVersion, put.IfValue); err != nil {
		return nil, err
	}
	var expiresAt int64
	var doubt *viewpb.Doubt
	if put.TtlMs > 0 {
		expiresAt, doubt = tx.Delay(put.TtlMs)
	}
	return state.Lend(tx, api.PutResult{Version: e.set(tx, put.Value, expiresAt, doubt, 0)}), nil
}

// Delete removes a key, if it is as the delete expects.
func Delete(tx *state.Tx, del *api.Delete) (*api.DeleteResult, *api.Error) {
	var e entry
	e.loadForWrite(tx, del.Key)
	if err := e.expect(del.IfVersion, nil); err != nil {
		return nil, err
	}
	existed := e.row.Version != 0
	if existed {
		e.remove(tx, e.row.ExpiresAtMs)
	}
	return &api.DeleteResult{Existed: existed}, nil
}

// Add changes a number, if the sum stays within its bounds.
func Add(tx *state.Tx, add *api.Add) (*api.AddResult, *api.Error) {
	var e entry
	e.loadForWrite(tx, add.Key)
	n, ok := e.number()
	if !ok {
		return nil, e.refuse(api.Code_CODE_OUT_OF_BOUNDS, notNumber)
	}
	sum := n + add.Delta
	if (sum > n) != (add.Delta > 0) {
		return nil, e.refuse(api.Code_CODE_OUT_OF_BOUNDS, "is %d, and adding %d would overflow 64 bits", n, add.Delta)
	}
	if bound := outside(sum, add.Min, add.Max); bound != "" {
		return nil, e.refuse(api.Code_CODE_OUT_OF_BOUNDS, "is %d, and after adding %d it must be %s", n, add.Delta, bound)
	}
	expiresAt, doubt := e.row.ExpiresAtMs, e.row.Doubt
	var keptFrom uint64
	if add.TtlMs > 0 {
		expiresAt, doubt = tx.Delay(add.TtlMs)
	} else if expiresAt != 0 {
		keptFrom = ttlVersion(e.row)
	}
	return &api.AddResult{Number: sum, Version: e.set(tx, strconv.AppendInt(nil, sum, 10), expiresAt, doubt, keptFrom)}, nil
}

// Expire removes a key whose time has come.
func Expire(tx *state.Tx, key state.Key, at int64) int {
	parts := key.Parts()
	var e entry
	e.load(tx, parts.Name())
	switch {
	case !e.object.Exists() || e.row.ExpiresAtMs != at:
	case e.row.Once && e.keptUntil(tx) != 0:
		e.postpone(tx, tx.Now+e.keptUntil(tx)-tx.Aging())
	case e.row.Once, expired(tx, e.row):
		e.remove(tx, 0) // It is already off the agenda.
	default: // Log time has jumped, and less has really passed.
		e.postpone(tx, tx.Proven(e.row.Doubt))
	}
	return 1
}

func (e *entry) keptUntil(tx *state.Tx) int64 {
	return tx.KeptUntil(e.row.AgingMs, tx.KeyRetention(e.row.AgingMs))
}

// expect compares the key with a version and a value, either of which may be left out.
func (e *entry) expect(version *uint64, value []byte) *api.Error {
	const conflict = api.Code_CODE_CONFLICT
	wrongVersion := version != nil && *version != e.row.Version
	switch {
	case e.row.Version == 0 && (wrongVersion || value != nil):
		return e.refuse(conflict, "does not exist")
	case wrongVersion && *version == 0:
		return e.refuse(conflict, "already exists")
	case wrongVersion:
		return e.refuse(conflict, "has version %d, not %d", e.row.Version, *version)
	case value != nil && !bytes.Equal(value, e.row.Value):
		return e.refuse(conflict, "does not have the expected value")
	}
	return nil
}

const notNumber = "does not hold a decimal number of 64 bits"

func (e *entry) number() (int64, bool) {
	if e.row.Version == 0 {
		return 0, true
	}
	n, err := strconv.ParseInt(string(e.row.Value), 10, 64)
	return n, err == nil
}

// outside names the bound that n breaks, if any.
func outside(n int64, least, most *int64) string {
	switch {
	case least != nil && n < *least:
		return fmt.Sprint("at least ", *least)
	case most != nil && n > *most:
		return fmt.Sprint("at most ", *most)
	}
	return ""
}

func (e *entry) refuse(code api.Code, format string, args ...any) *api.Error {
	err := api.Errorf(code, "the key %q %s", e.name, fmt.Sprintf(format, args...))
	err.Current = keyValue(e.name, e.row)
	return err
}

// Scan lists the keys of some slots, in name order.
func Scan(tx *state.Tx, slots state.Slots, scan *api.Scan) (*api.ScanResult, *api.Error) {
	result := &api.ScanResult{After: scan.After}
	page := tx.Page(scan.Limit)
	for key, value := range tx.Browse(tx.Key(Values).Named(scan.Prefix, scan.After)) {
		var row viewpb.KeyWrite
		state.Decode(value, &row)
		parts := key.Parts()
		name := parts.Name()
		wanted := slots.Has(key.Slot()) && !expired(tx, &row)
		if !page.Consider(wanted, len(name)+len(value)) {
			break
		}
		result.After = name
		if wanted {
			if err := unsure(tx, name, &row); err != nil {
				return nil, err
			}
			row.Value = bytes.Clone(row.Value)
			result.Keys = append(result.Keys, keyValue(name, &row))
		}
	}
	result.More, result.After = page.End(result.After)
	return result, nil
}
