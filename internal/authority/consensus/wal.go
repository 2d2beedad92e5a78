package consensus

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	cometconsensus "github.com/cometbft/cometbft/consensus"

	"example.com/cohortnet/internal/storage"
)

const (
	writeAheadLogDirectory = "wal"
	writeAheadLogName      = "wal"
	// truncationInterval is the number of blocks between truncations of the write-ahead log.
	truncationInterval = 64
)

// truncateWriteAheadLog reduces CometBFT's write-ahead log to the record that ends height, after which
// a replay starts. CometBFT itself keeps 1 GB, in segments of 10 MB, and has no setting for either.
//
// It must be called during Commit, which runs on the log's only writer, after that record was synced.
// It does nothing if another record is last, as when stored blocks are replayed. A crash in the middle
// equals one just before CometBFT wrote the record: nothing has been signed for height+1.
func truncateWriteAheadLog(chainDirectory string, height int64) (err error) {
	directory := filepath.Join(chainDirectory, writeAheadLogDirectory)
	names, _ := storage.OS{}.List(directory) // the log does not exist before the node has caught up
	if len(names) == 0 {
		return nil
	}
	// CometBFT appends through its own descriptor, so the file cannot be replaced by a rename.
	file, err := os.OpenFile(filepath.Join(directory, writeAheadLogName), os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	last, err := readLastRecord(file)
	if err != nil || last.Msg != (cometconsensus.EndHeightMessage{Height: height}) {
		return err
	}
	for _, name := range names {
		if name != writeAheadLogName {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return errors.Join(err, os.Truncate(file.Name(), 0), cometconsensus.NewWALEncoder(file).Encode(&last), file.Sync())
}

// readLastRecord returns the zero value for an empty segment.
func readLastRecord(segment io.Reader) (last cometconsensus.TimedWALMessage, _ error) {
	for decoder := cometconsensus.NewWALDecoder(segment); ; {
		next, err := decoder.Decode()
		if errors.Is(err, io.EOF) {
			return last, nil
		}
		if err != nil {
			return last, err
		}
		last = *next
	}
}
