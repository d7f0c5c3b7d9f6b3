package folder

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/storage/durable"
)

// The identity file is a CRC-32, followed by an encoded Identity. Every format must keep the checksum, and
// the layout's id and format, where they are, or an older program would take a newer folder for a damaged one.

// ErrDamagedIdentity is no reason to give up, since the node's peers know who it is.
var ErrDamagedIdentity = errors.New("the identity file is damaged")

// LoadIdentity returns nil for an empty folder.
func (f Folder) LoadIdentity() (*nodepb.Identity, error) {
	file, err := f.FS.Open(f.path(identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if err != nil || len(data) <= crc32.Size {
		return nil, ErrDamagedIdentity
	}
	sum, body := binary.BigEndian.Uint32(data), data[crc32.Size:]
	identity := new(nodepb.Identity)
	if sum != crc32.ChecksumIEEE(body) || identity.UnmarshalVT(body) != nil {
		return nil, ErrDamagedIdentity
	}
	return identity, nil
}

// SaveIdentity is atomic and durable. On a full disk it takes its room from the first file of the reserve.
func (f Folder) SaveIdentity(identity *nodepb.Identity) error { return f.saveIdentity(identity, 1) }

// SaveIdentityToMakeRoom is SaveIdentity before a deletion, and may use up all of the reserve.
func (f Folder) SaveIdentityToMakeRoom(identity *nodepb.Identity) error {
	return f.saveIdentity(identity, reserveFiles)
}

func (f Folder) saveIdentity(identity *nodepb.Identity, spendable int) error {
	body := api.Encode(identity)
	data := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
	err := durable.WriteFile(f.FS, f.path(identityFile), data)
	for i := 0; i < spendable && IsFull(err); i++ {
		if f.FS.Remove(f.reserve(i)) == nil {
			err = durable.WriteFile(f.FS, f.path(identityFile), data)
		}
	}
	if err == nil || IsFull(err) {
		f.fillReserve(len(data))
	}
	if err != nil {
		return err
	}
	return syncUpward(f.FS, f.Dir)
}
