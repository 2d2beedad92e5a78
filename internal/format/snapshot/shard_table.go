package snapshot

import (
	"encoding/binary"
	"math"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// A shard table is a manifest without its hashes. Each prefix follows from the depths, so a table always covers
// all positions. The bases are those of the first reported shard, or 0.
//
//	table = varint base generation, varint base timestamp, row...
//	row   = state byte and, if the shard is reported: uvarint count, uvarint cohort index,
//	        varint generation minus its base, varint timestamp minus its base

// The bits of a row's state byte. A settled gap has both gap bits.
const (
	rowDepthMask      = 0b111
	rowIsReported     = 1 << 3
	rowIsFlagged      = 1 << 4
	rowHasGap         = 1 << 5
	rowIsGapSettled   = 1 << 6
	rowHasDerivedKeys = 1 << 7
)

// typicalRowLength is the size of a row in bytes.
const typicalRowLength = 8

// getUnknownRoot returns the Root and TagRoot of an entry whose hashes are omitted. The zero hash would prove an empty shard.
func getUnknownRoot() merkle.Hash { return merkle.Hash{0xff} }

func selectBit(isSet bool, bit byte) byte {
	if isSet {
		return bit
	}
	return 0
}

func findTableBase(shards []ManifestEntry) (generation uint64, timestamp int64) {
	for i := range shards {
		if shards[i].IsReported() {
			return shards[i].Cohort.Generation, shards[i].Timestamp
		}
	}
	return 0, 0
}

func encodeShardTable(shards []ManifestEntry) []byte {
	baseGeneration, baseTimestamp := findTableBase(shards)
	table := make([]byte, 0, 2*binary.MaxVarintLen64+typicalRowLength*len(shards))
	table = binary.AppendVarint(binary.AppendVarint(table, int64(baseGeneration)), baseTimestamp)
	for i := range shards {
		entry := &shards[i]
		state := byte(entry.Prefix.Depth())
		if !entry.IsReported() {
			table = append(table, state)
			continue
		}
		state |= rowIsReported | selectBit(entry.IsFlagged || entry.Incomplete && !entry.HasGap, rowIsFlagged) | selectBit(entry.HasGap, rowHasGap) |
			selectBit(entry.HasGap && entry.IsGapSettled, rowIsGapSettled) | selectBit(entry.HasDerivedKeys, rowHasDerivedKeys)
		table = binary.AppendUvarint(binary.AppendUvarint(append(table, state), uint64(entry.Count)), uint64(entry.Cohort.Index))
		table = binary.AppendVarint(binary.AppendVarint(table, int64(entry.Cohort.Generation-baseGeneration)), entry.Timestamp-baseTimestamp)
	}
	return table
}

// decodeShardTable accepts only the output of encodeShardTable, so the digest of a summary covers every decoded field.
func decodeShardTable(table []byte) ([]ManifestEntry, error) {
	const minReportedRowLength = 5
	r := codec.NewPackedReader(table)
	baseGeneration, baseTimestamp := uint64(r.ReadVarint()), r.ReadVarint()
	shards := make([]ManifestEntry, 0, min(r.Len()/minReportedRowLength, RootWidth))
	for start := 0; start < RootWidth && !r.HasFailed(); {
		state := r.ReadUint8()
		depth := int(state & rowDepthMask)
		width := RootWidth >> (2 * depth)
		if depth > epoch.MaxDepth || start%width != 0 {
			r.Fail()
			break
		}
		shards = append(shards, ManifestEntry{Prefix: epoch.Prefix((RootWidth + start) / width), Incomplete: true})
		if start += width; state != byte(depth) {
			shards[len(shards)-1].readRow(&r, state, baseGeneration, baseTimestamp)
		}
	}
	if generation, timestamp := findTableBase(shards); generation != baseGeneration || timestamp != baseTimestamp {
		r.Fail()
	}
	if err := r.Finish("shard table"); err != nil {
		return nil, err
	}
	return shards, nil
}

// readRow completes e, a reported entry, from the fields that follow state.
func (e *ManifestEntry) readRow(r *codec.PackedReader, state byte, baseGeneration uint64, baseTimestamp int64) {
	e.IsFlagged, e.HasGap, e.IsGapSettled = state&rowIsFlagged != 0, state&rowHasGap != 0, state&rowIsGapSettled != 0
	e.Incomplete, e.HasDerivedKeys = e.IsFlagged || e.HasGap, state&rowHasDerivedKeys != 0
	e.Count, e.Cohort.Index = uint32(r.ReadUvarint(math.MaxUint32)), int(r.ReadUvarint(math.MaxInt32))
	e.Cohort.Generation, e.Timestamp = baseGeneration+uint64(r.ReadVarint()), baseTimestamp+r.ReadVarint()
	e.Root, e.TagRoot = getUnknownRoot(), getUnknownRoot()
	if state&rowIsReported == 0 || !e.IsReported() || e.IsGapSettled && !e.HasGap {
		r.Fail()
	}
}
