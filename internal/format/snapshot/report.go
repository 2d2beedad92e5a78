package snapshot

import (
	"encoding/binary"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// A report is the IndexProof of a split topic's leaf. An aggregate lists reports by certificate, with one signature for all:
//
//	aggregate = signature, group...
//	group     = state byte, varint generation and varint timestamp minus those of the previous group, uvarint cohort index,
//	            index digest, complete signers, [incomplete signers], [leaf root], uvarint leaf count, leaf...
//	leaf      = uvarint topic index, uvarint prefix, uvarint count, hashes as in a ShardTree, [path]
//
// Signers and paths have a length prefix. A group that lists its whole leaf index has neither the leaf root nor paths.

// The bits of a group's state byte.
const (
	groupKindMask  = 0b111
	groupGapShift  = 3
	groupGapMask   = 0b11
	groupIsFlagged = 1 << 5
	groupHasPaths  = 1 << 6
)

// IsAggregable reports whether EncodeAggregate accepts p.
func (p *IndexProof) IsAggregable() bool {
	return p.Certificate.Checkpoint.usesLeafIndex(p.Summary.Shard)
}

// EncodeAggregate returns the aggregate of reports, which must be verified, aggregable and of topics.
func EncodeAggregate(topics []record.TopicID, reports []IndexProof) []byte {
	var signatures []certificate.Signature
	var previous Checkpoint
	encoded := make([]byte, len(certificate.Signature{}))
	for _, group := range groupByCertificate(reports) {
		certified := &group[0].Certificate
		if len(certified.Multisignature.Signers) > 0 {
			signatures = append(signatures, certified.Multisignature.Signature)
		}
		if certified.IsFlagged() {
			signatures = append(signatures, certified.Incomplete.Signature)
		}
		encoded = appendGroup(encoded, topics, group, &previous)
		previous = certified.Checkpoint
	}
	sum := certificate.SumSignatures(signatures)
	copy(encoded, sum[:])
	return encoded
}

// groupKey holds all that a certificate adds to the manifest entry of a leaf. A liar can vary the signers for each report,
// so one certificate stands for all that have its key.
type groupKey struct {
	cohort    epoch.CohortID
	timestamp int64
	leafRoot  merkle.Hash
	gapState  GapState
	isFlagged bool
}

func groupByCertificate(reports []IndexProof) (groups [][]IndexProof) {
	groupIndexes := map[groupKey]int{}
	for i := range reports {
		checkpoint := &reports[i].Certificate.Checkpoint
		key := groupKey{checkpoint.Cohort, checkpoint.Timestamp, checkpoint.LeafRoot, checkpoint.GetGapState(), reports[i].Certificate.IsFlagged()}
		if _, found := groupIndexes[key]; !found {
			groupIndexes[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], reports[i])
	}
	return groups
}

func appendGroup(encoded []byte, topics []record.TopicID, group []IndexProof, previous *Checkpoint) []byte {
	certified := &group[0].Certificate
	checkpoint := &certified.Checkpoint
	hasPaths, indexDigest := buildLeafIndex(group).Root() != checkpoint.LeafRoot, checkpoint.computeIndexDigest()
	encoded = append(encoded, byte(checkpoint.Kind)|byte(checkpoint.GetGapState())<<groupGapShift|
		selectBit(certified.IsFlagged(), groupIsFlagged)|selectBit(hasPaths, groupHasPaths))
	encoded = binary.AppendVarint(encoded, int64(checkpoint.Cohort.Generation-previous.Cohort.Generation))
	encoded = binary.AppendUvarint(binary.AppendVarint(encoded, checkpoint.Timestamp-previous.Timestamp), uint64(checkpoint.Cohort.Index))
	encoded = codec.AppendPrefixedBytes(append(encoded, indexDigest[:]...), certified.Multisignature.Signers)
	if certified.IsFlagged() {
		encoded = codec.AppendPrefixedBytes(encoded, certified.Incomplete.Signers)
	}
	if hasPaths {
		encoded = append(encoded, checkpoint.LeafRoot[:]...)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(group)))
	for i := range group {
		summary := &group[i].Summary
		encoded = binary.AppendUvarint(encoded, uint64(slices.Index(topics, summary.Shard.Topic)))
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(summary.Shard.Prefix)), uint64(summary.Count))
		if encoded = appendLeaf(encoded, ShardHashes{summary.Root, summary.TagRoot}); hasPaths {
			encoded = codec.AppendPrefixedBytes(encoded, group[i].Path)
		}
	}
	return encoded
}

// Aggregate is the unverified content of the result of EncodeAggregate.
type Aggregate struct {
	// Groups holds the reports of each certificate. They support IndexProof.VerifyPath, Certificate.BuildClaims and
	// IndexProof.ListEntries. They lack their signatures and Checkpoint.Root, so they cannot be passed on.
	Groups [][]IndexProof
	// Signature is the sum over the claims of all groups.
	Signature certificate.Signature
}

// DecodeAggregate fails if encoded has more reports than topics can have leaves. topics must not be empty.
func DecodeAggregate(topics []record.TopicID, encoded []byte) (*Aggregate, error) {
	d := aggregateDecoder{PackedReader: codec.NewPackedReader(encoded), topics: topics, remainingCount: uint64(len(topics)) * RootWidth}
	aggregate := &Aggregate{}
	for d.CopyBytes(aggregate.Signature[:]); d.Len() > 0; {
		aggregate.Groups = append(aggregate.Groups, d.readGroup())
	}
	if len(aggregate.Groups) == 0 {
		d.Fail()
	}
	if err := d.Finish("aggregate of reports"); err != nil {
		return nil, err
	}
	return aggregate, nil
}

type aggregateDecoder struct {
	codec.PackedReader
	topics []record.TopicID
	// remainingCount is the number of further reports that are permitted.
	remainingCount uint64
	previous       Checkpoint
}

func (d *aggregateDecoder) readGroup() []IndexProof {
	certified, hasPaths := d.readCertificate()
	group := make([]IndexProof, d.ReadUvarint(d.remainingCount))
	d.remainingCount -= uint64(len(group))
	for i := range group {
		if group[i].Summary = d.readSummary(); hasPaths {
			group[i].Path = d.ReadPrefixedBytes()
		}
	}
	if !hasPaths {
		leaves := buildLeafIndex(group)
		certified.Checkpoint.LeafRoot = leaves.Root()
		for i := range group {
			_, group[i].Path = leaves.ProveKey(computeIndexKey(group[i].Summary.Shard))
		}
	}
	for i := range group {
		// Any other report would be checked against the zero Root, which proves every shard empty.
		if group[i].Certificate = certified; !group[i].IsAggregable() {
			d.Fail()
		}
	}
	if len(group) == 0 {
		d.Fail()
	}
	return group
}

func (d *aggregateDecoder) readCertificate() (certified Certificate, hasPaths bool) {
	state, checkpoint := d.ReadUint8(), &certified.Checkpoint
	gapState := GapState(state >> groupGapShift & groupGapMask)
	checkpoint.IsVersion4, checkpoint.Kind = true, Kind(state&groupKindMask)
	checkpoint.setGapState(gapState)
	checkpoint.Cohort.Generation = d.previous.Cohort.Generation + uint64(d.ReadVarint())
	checkpoint.Timestamp, checkpoint.Cohort.Index = d.previous.Timestamp+d.ReadVarint(), int(d.ReadUvarint(math.MaxInt32))
	d.CopyBytes(checkpoint.indexDigest[:])
	certified.Multisignature.Signers = d.ReadPrefixedBytes()
	if state&groupIsFlagged != 0 {
		certified.Incomplete = &certificate.Multisignature{Signers: d.ReadPrefixedBytes()}
	}
	if hasPaths = state&groupHasPaths != 0; hasPaths {
		d.CopyBytes(checkpoint.LeafRoot[:])
	}
	if state >= groupHasPaths<<1 || gapState > GapSettled || checkpoint.indexDigest == (merkle.Hash{}) {
		d.Fail()
	}
	d.previous = *checkpoint
	return certified, hasPaths
}

func (d *aggregateDecoder) readSummary() (summary Summary) {
	summary.Shard.Topic = d.topics[d.ReadUvarint(uint64(len(d.topics)-1))]
	summary.Shard.Prefix, summary.Count = epoch.Prefix(d.ReadUvarint(math.MaxUint16)), uint32(d.ReadUvarint(math.MaxUint32))
	hashes := readLeaf(&d.PackedReader)
	summary.Root, summary.TagRoot = hashes.Root, hashes.TagRoot
	return summary
}
