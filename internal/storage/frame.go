package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A log file is logMagic, one version byte, and one frame per entry:
//
//	length(4) entryChecksum(4) headerChecksum(4) entry(length)
//
// Integers are big-endian and checksums are CRC-32C. headerChecksum covers the
// two preceding fields and is seeded with the frame's file offset, so that a
// copy of a frame inside an entry is not mistaken for a frame.
const (
	logMagic        = "cohortnet-log"
	logVersion      = 1
	logHeaderSize   = len(logMagic) + 1
	frameHeaderSize = 12
)

// MaxEntrySize is the size limit of one log entry, in bytes.
const MaxEntrySize = 1 << 30

var (
	// ErrCorrupt reports damage that an interrupted append cannot explain.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrUnsupportedVersion reports a log in a format that this build cannot read.
	ErrUnsupportedVersion = errors.New("unsupported log version")
)

func computeChecksum(seed int64, data []byte) uint32 {
	return crc32.Update(uint32(seed), crc32.MakeTable(crc32.Castagnoli), data)
}

// appendFrame appends to buffer the frame of entry, to be stored at fileOffset.
func appendFrame(buffer []byte, fileOffset int64, entry []byte) ([]byte, error) {
	if len(entry) > MaxEntrySize {
		return nil, fmt.Errorf("entry is too large: size=%d, limit=%d", len(entry), MaxEntrySize)
	}
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(entry)))
	buffer = binary.BigEndian.AppendUint32(buffer, computeChecksum(0, entry))
	buffer = binary.BigEndian.AppendUint32(buffer, computeChecksum(fileOffset, buffer[start:]))
	return append(buffer, entry...), nil
}

// decodeFrame returns the entry of the intact frame at offset, if there is one.
func decodeFrame(contents []byte, offset int) (entry []byte, ok bool) {
	frame := contents[offset:]
	if len(frame) < frameHeaderSize ||
		binary.BigEndian.Uint32(frame[8:]) != computeChecksum(int64(offset), frame[:8]) {
		return nil, false
	}
	end := frameHeaderSize + int64(binary.BigEndian.Uint32(frame))
	if end > int64(len(frame)) {
		return nil, false
	}
	entry = frame[frameHeaderSize:end:end]
	return entry, binary.BigEndian.Uint32(frame[4:]) == computeChecksum(0, entry)
}

func encodeLog(entries [][]byte) (contents []byte, err error) {
	contents = append([]byte(logMagic), logVersion)
	for _, entry := range entries {
		if contents, err = appendFrame(contents, int64(len(contents)), entry); err != nil {
			return nil, err
		}
	}
	return contents, nil
}

// decodeLog returns the intact entries, which alias contents, and the size of
// the prefix that holds them. Each append is synced before the next one starts,
// so only the last frame can be torn: damage before an intact frame is ErrCorrupt.
func decodeLog(contents []byte) (entries [][]byte, intactSize int, err error) {
	if len(contents) < logHeaderSize || !bytes.HasPrefix(contents, []byte(logMagic)) {
		return nil, 0, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if version := contents[len(logMagic)]; version != logVersion {
		return nil, 0, fmt.Errorf("%w: version=%d, supported=%d", ErrUnsupportedVersion, version, logVersion)
	}
	intactSize = logHeaderSize
	for {
		entry, ok := decodeFrame(contents, intactSize)
		if !ok {
			break
		}
		entries = append(entries, entry)
		intactSize += frameHeaderSize + len(entry)
	}
	for offset := intactSize + 1; offset < len(contents); offset++ {
		if _, ok := decodeFrame(contents, offset); ok {
			return nil, 0, fmt.Errorf("%w: damaged frame at offset=%d precedes intact frame at offset=%d",
				ErrCorrupt, intactSize, offset)
		}
	}
	return entries, intactSize, nil
}
