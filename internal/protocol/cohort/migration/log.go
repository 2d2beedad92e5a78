package migration

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// logEntry is one change in a seat log of version 1.
type logEntry struct {
	Version int `cbor:"0,keyasint"`
	Delta   struct {
		_         struct{} `cbor:",toarray"`
		Changes   []shardChange
		Summaries []struct{} // always empty in a log
	} `cbor:"1,keyasint"`
	// Gaps lists the predecessors whose seals the seat had not imported.
	Gaps []snapshot.Gap `cbor:"3,keyasint"`
}

type shardChange struct {
	_     struct{} `cbor:",toarray"`
	Shard epoch.ShardID
	Delta snapshot.ShardDelta
	Stubs []struct{} // always empty in a log
}

// replayLog returns the records and the gaps after the last of frames.
func replayLog(frames [][]byte) (entries []snapshot.Entry, gaps []snapshot.Gap, _ error) {
	held := map[merkle.Key]snapshot.Entry{} // a position is unique across topics
	for _, frame := range frames {
		var entry logEntry
		if err := codec.Decode(frame, &entry); err != nil {
			return nil, nil, err
		}
		if entry.Version != 1 {
			return nil, nil, fmt.Errorf("%w: log entry has version=%d, expected 1", codec.ErrMalformed, entry.Version)
		}
		gaps = entry.Gaps
		for _, change := range entry.Delta.Changes {
			if err := applyChange(held, change.Delta); err != nil {
				return nil, nil, err
			}
		}
	}
	return slices.Collect(maps.Values(held)), gaps, nil
}

func applyChange(held map[merkle.Key]snapshot.Entry, delta snapshot.ShardDelta) error {
	for _, position := range delta.Deletes {
		delete(held, position)
	}
	for _, put := range delta.Puts {
		entry, err := put.Registration.Parse()
		if err != nil {
			return err
		}
		held[entry.ComputePosition()] = entry
	}
	return nil
}
