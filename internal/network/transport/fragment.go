package transport

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	maxDataCount     = (MaxDatagramMessageSize + maxFragmentSize - 1) / maxFragmentSize
	maxParityCount   = 3
	maxFragmentCount = maxDataCount + maxParityCount
	fragmentSetSize  = 8
)

// fragmentSet is a bitmap of fragment indexes.
type fragmentSet uint64

// makeFragmentRange returns the set of the indexes below count.
func makeFragmentRange(count int) fragmentSet { return 1<<count - 1 }

func decodeFragmentSet(encoded []byte) fragmentSet {
	return fragmentSet(binary.BigEndian.Uint64(encoded))
}

func (s fragmentSet) encodeBitmap() []byte    { return binary.BigEndian.AppendUint64(nil, uint64(s)) }
func (s fragmentSet) countFragments() int     { return bits.OnesCount64(uint64(s)) }
func (s fragmentSet) hasIndex(index int) bool { return s&(1<<index) != 0 }

// selectFirst returns the count lowest indexes of s.
func (s fragmentSet) selectFirst(count int) fragmentSet {
	rest := s
	for range count {
		rest &= rest - 1
	}
	return s &^ rest
}

// selectLast returns the highest index of s.
func (s fragmentSet) selectLast() fragmentSet { return s &^ s.selectFirst(s.countFragments()-1) }

// fragmentLayout divides a message into dataCount fragments of equal size,
// followed by parity fragments. Any dataCount of them restore the message.
type fragmentLayout struct {
	messageSize, fragmentSize, dataCount, totalCount int
}

// computeLayout chooses the fewest parity fragments with which, at 0.5%
// independent loss, fewer than 0.1% of the messages need a retransmission.
func computeLayout(messageSize int) fragmentLayout {
	dataCount := max(1, (messageSize+maxFragmentSize-1)/maxFragmentSize)
	parityCount := maxParityCount
	switch {
	case dataCount <= 8:
		parityCount = 1
	case dataCount <= 32:
		parityCount = 2
	}
	return fragmentLayout{
		messageSize:  messageSize,
		fragmentSize: (messageSize + dataCount - 1) / dataCount,
		dataCount:    dataCount,
		totalCount:   dataCount + parityCount,
	}
}

func (l fragmentLayout) getDatagramSize() int          { return headerSize + l.fragmentSize }
func (l fragmentLayout) getDataFragments() fragmentSet { return makeFragmentRange(l.dataCount) }
func (l fragmentLayout) getAllFragments() fragmentSet  { return makeFragmentRange(l.totalCount) }

// selectBurst returns up to maxCount fragments that are not in held, or all of them if maxCount is zero.
// The parity of a single fragment is a full copy, which only CallOptions.DuplicateRequest sends.
func (l fragmentLayout) selectBurst(held fragmentSet, maxCount int) fragmentSet {
	missing := l.getAllFragments() &^ held
	switch {
	case l.dataCount == 1 || held.countFragments() >= l.dataCount: // In the second case, held describes another message.
		return makeFragmentRange(1)
	case maxCount == 0:
		return missing
	default:
		return missing.selectFirst(min(maxCount, l.dataCount-held.countFragments()))
	}
}

// getErasureCodes returns the immutable Reed-Solomon code for each data fragment count from 2.
var getErasureCodes = sync.OnceValue(func() []reedsolomon.Encoder {
	codes := make([]reedsolomon.Encoder, maxDataCount+1)
	for dataCount := 2; dataCount <= maxDataCount; dataCount++ {
		parityCount := computeLayout(dataCount*maxFragmentSize).totalCount - dataCount
		// The inversion cache would grow with every loss pattern that a sender chooses.
		code, err := reedsolomon.New(dataCount, parityCount, reedsolomon.WithCauchyMatrix(),
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(fmt.Sprintf("create erasure code: dataCount=%d: %v", dataCount, err))
		}
		codes[dataCount] = code
	}
	return codes
})

// transmission is a selection of one message's fragments. The zero value sends nothing.
type transmission struct {
	envelope
	message     []byte
	fragments   fragmentSet
	isPadded    bool // Extends each datagram to maxDatagramSize.
	isContinued bool // More fragments of the same burst follow.
}

// makeControlTransmission returns the single datagram that carries body.
func makeControlTransmission(header envelope, kind packetKind, body []byte) transmission {
	header.kind = kind
	return transmission{envelope: header, message: body, fragments: makeFragmentRange(1)}
}

func (t *transmission) getDatagramSize() int {
	if t.isPadded {
		return maxDatagramSize
	}
	return computeLayout(len(t.message)).getDatagramSize()
}

func (t *transmission) getTotalSize() int { return t.fragments.countFragments() * t.getDatagramSize() }

// encodeDatagrams writes the selected datagrams consecutively into buffer and returns them.
func (t *transmission) encodeDatagrams(buffer *scratchBuffer) []byte {
	header := packet{envelope: t.envelope, layout: computeLayout(len(t.message)), checksum: computeChecksum(t.message)}
	datagramSize := t.getDatagramSize()
	// Selected fragments fill the front of buffer. The others follow, as input for parity.
	selectedEnd, unselectedEnd := 0, t.getTotalSize()
	fragments := buffer.fragments[:header.layout.totalCount]
	needsParity := t.fragments&^header.layout.getDataFragments() != 0
	for index := range fragments {
		end := &unselectedEnd
		if t.fragments.hasIndex(index) {
			end = &selectedEnd
		} else if !needsParity {
			continue
		}
		datagram := buffer.bytes[*end : *end+datagramSize]
		*end += datagramSize
		header.fragmentIndex = index
		header.isLast = !t.isContinued && t.fragments>>index == 1
		header.encodeHeader(datagram)
		fragments[index] = datagram[headerSize:header.layout.getDatagramSize()]
		copiedCount := copy(fragments[index], t.message[min(index*header.layout.fragmentSize, len(t.message)):])
		clear(datagram[headerSize+copiedCount:])
	}
	if needsParity {
		computeParity(fragments, header.layout.dataCount)
	}
	return buffer.bytes[:selectedEnd]
}

func computeParity(fragments [][]byte, dataCount int) {
	if dataCount == 1 {
		copy(fragments[1], fragments[0])
	} else if err := getErasureCodes()[dataCount].Encode(fragments); err != nil {
		panic(fmt.Sprintf("compute parity: dataCount=%d, totalCount=%d: %v", dataCount, len(fragments), err))
	}
}

// assembly collects the fragments of one message. The zero value is empty.
type assembly struct {
	layout   fragmentLayout
	checksum uint32
	received fragmentSet
	buffer   []byte
}

// acceptsPacket reports whether the assembly is empty or p belongs to its message.
func (a *assembly) acceptsPacket(p *packet) bool {
	return a.received == 0 || (a.layout == p.layout && a.checksum == p.checksum)
}

func (a *assembly) isComplete() bool {
	return a.received != 0 && a.received.countFragments() >= a.layout.dataCount
}

func (a *assembly) countReceivedBytes() int {
	return min(a.received.countFragments()*a.layout.fragmentSize, a.layout.messageSize)
}

// addFragment copies the fragment of p and reports whether it was needed.
func (a *assembly) addFragment(p *packet) bool {
	if a.isComplete() || a.received.hasIndex(p.fragmentIndex) || !a.acceptsPacket(p) {
		return false
	}
	index, slotCount := p.fragmentIndex, p.layout.totalCount
	if p.layout.dataCount == 1 {
		index, slotCount = 0, 1 // The parity fragment is a copy.
	}
	if a.received == 0 {
		a.layout, a.checksum, a.buffer = p.layout, p.checksum, make([]byte, slotCount*p.layout.fragmentSize)
	}
	copy(a.buffer[index*a.layout.fragmentSize:], p.fragment)
	a.received |= 1 << index
	return true
}

// restoreMessage returns the non-nil message of a complete assembly and whether its checksum matches.
func (a *assembly) restoreMessage() (message []byte, ok bool) {
	if a.received != a.layout.getDataFragments() {
		fragments := make([][]byte, a.layout.totalCount)
		for index := range fragments {
			// ReconstructData fills an empty slice in place, given the capacity.
			fragments[index] = a.buffer[index*a.layout.fragmentSize:][:0]
			if a.received.hasIndex(index) {
				fragments[index] = fragments[index][:a.layout.fragmentSize]
			}
		}
		if getErasureCodes()[a.layout.dataCount].ReconstructData(fragments) != nil {
			return nil, false
		}
	}
	message = a.buffer[:a.layout.messageSize]
	return message, computeChecksum(message) == a.checksum
}
