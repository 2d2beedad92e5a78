package consensus

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/storage"
)

// retainedSnapshotCount lets a download finish although a newer snapshot appears meanwhile.
const retainedSnapshotCount = 2

// snapshotStore holds one file per snapshot, named by height: SHA-256 digest || encoded ledger.
type snapshotStore struct{ directory string }

func newSnapshotStore(chainDirectory string) snapshotStore {
	return snapshotStore{filepath.Join(chainDirectory, "snapshots")}
}

func (s snapshotStore) getPath(height int64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%019d", height))
}

// listHeights returns the heights of the stored snapshots in ascending order.
func (s snapshotStore) listHeights() (heights []int64, _ error) {
	names, err := storage.OS{}.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if height, err := strconv.ParseInt(name, 10, 64); err == nil {
			heights = append(heights, height)
		}
	}
	return heights, nil
}

func (s snapshotStore) saveSnapshot(height int64, encoded []byte) error {
	if err := (storage.OS{}).MkdirAll(s.directory); err != nil {
		return err
	}
	if err := writeChecksummedFile(s.getPath(height), encoded); err != nil {
		return err
	}
	heights, err := s.listHeights()
	for _, obsolete := range heights[:max(len(heights)-retainedSnapshotCount, 0)] {
		err = errors.Join(err, os.Remove(s.getPath(obsolete)))
	}
	return err
}

// readLatest returns the encoded ledger of the latest snapshot, or nil if there is none.
func (s snapshotStore) readLatest() ([]byte, error) {
	heights, err := s.listHeights()
	if err != nil || len(heights) == 0 {
		return nil, err
	}
	return readChecksummedFile(s.getPath(heights[len(heights)-1]))
}

func writeChecksummedFile(path string, content []byte) error {
	digest := sha256.Sum256(content)
	return storage.WriteFile(storage.OS{}, path, append(digest[:], content...))
}

func readChecksummedFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(data) < sha256.Size || [sha256.Size]byte(data) != sha256.Sum256(data[sha256.Size:]) {
		return nil, fmt.Errorf("%w: path=%q fails its checksum", codec.ErrMalformed, path)
	}
	return data[sha256.Size:], nil
}

// describeSnapshot returns the height, length and digest of the snapshot at height.
func (s snapshotStore) describeSnapshot(height int64) (*message.LedgerOffer, error) {
	offer := &message.LedgerOffer{Height: height}
	information, err := os.Stat(s.getPath(offer.Height))
	if err != nil {
		return nil, err
	}
	offer.Length = information.Size() - sha256.Size
	_, err = s.readAt(offer.Height, offer.Digest[:], 0)
	return offer, err
}

// readChunk returns up to chunkLength bytes of the encoded ledger at height.
func (s snapshotStore) readChunk(height, offset int64) ([]byte, error) {
	return s.readAt(height, make([]byte, chunkLength), sha256.Size+offset)
}

func (s snapshotStore) readAt(height int64, buffer []byte, fileOffset int64) ([]byte, error) {
	file, err := os.Open(s.getPath(height))
	if err != nil {
		return nil, err
	}
	length, err := file.ReadAt(buffer, fileOffset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:length], errors.Join(err, file.Close())
}
