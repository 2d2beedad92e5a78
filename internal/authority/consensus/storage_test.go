package consensus

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"

	cometconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, information fs.FileInfo, err error) error {
		if err == nil && !information.IsDir() {
			byteCount += information.Size()
		}
		return nil
	})
	return byteCount
}

func TestTruncatedWriteAheadLogReplaysTheCurrentHeight(t *testing.T) {
	const height, maxByteCount = 100, 100
	chainDirectory := t.TempDir()
	log, err := cometconsensus.NewWAL(filepath.Join(chainDirectory, writeAheadLogDirectory, writeAheadLogName))
	requireSuccess(t, err)
	requireSuccess(t, log.Start())
	defer func() { requireSuccess(t, log.Stop()) }()
	for earlier := range int64(height) {
		requireSuccess(t, log.Write(cometconsensus.EndHeightMessage{Height: earlier}))
	}
	log.Group().RotateFile()
	expected := types.EventDataRoundState{Height: height + 1}
	requireSuccess(t,
		log.Write(types.EventDataRoundState{Height: height, Step: string(make([]byte, maxByteCount))}),
		log.WriteSync(cometconsensus.EndHeightMessage{Height: height}), truncateWriteAheadLog(chainDirectory, height),
		// The second call is that of a restart, which replays the block.
		log.WriteSync(expected), truncateWriteAheadLog(chainDirectory, height))

	if byteCount := measureDirectory(chainDirectory); byteCount > maxByteCount {
		t.Errorf("byteCount=%d, expected at most %d", byteCount, maxByteCount)
	}
	reader, found, err := log.SearchForEndHeight(height, &cometconsensus.WALSearchOptions{})
	if !found {
		t.Fatalf("the end of height=%d is not in the log: error=%v", height, err)
	}
	replayed, err := cometconsensus.NewWALDecoder(reader).Decode()
	requireSuccess(t, err, reader.Close())
	if replayed.Msg != expected {
		t.Errorf("replayed message=%v, expected %v", replayed.Msg, expected)
	}
}

func TestCompactionReleasesDeletedValues(t *testing.T) {
	const valueCount, valueLength = 1024, 2048
	chainDirectory := t.TempDir()
	stores, err := openDatabases(chainDirectory)
	requireSuccess(t, err)
	blocks, value := stores.byName[blockDatabaseName], make([]byte, valueLength)
	for index := range valueCount {
		_, _ = rand.Read(value)
		requireSuccess(t, blocks.Set(fmt.Append(nil, index), value))
	}
	for index := range valueCount {
		requireSuccess(t, blocks.Delete(fmt.Append(nil, index)))
	}
	requireSuccess(t, stores.compactTables(), stores.Close())
	stores, err = openDatabases(chainDirectory) // finishes the asynchronous removal of obsolete tables
	requireSuccess(t, err)
	requireSuccess(t, stores.Close())
	if byteCount, limit := measureDirectory(chainDirectory), int64(valueCount*valueLength/10); byteCount > limit {
		t.Errorf("byteCount=%d, expected at most %d", byteCount, limit)
	}
}
