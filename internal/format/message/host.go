package message

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// HostRequest carries the traffic between members that is not part of a cohort's lanes. Exactly one field is set.
type HostRequest struct {
	// Report and Manifest are sent one-way. A report proves a leaf shard to its topic's root cohort.
	Report   *ShardReport     `cbor:"0,keyasint,omitempty"`
	Manifest *ManifestMessage `cbor:"1,keyasint,omitempty"`
	// Witness is answered with Signature.
	Witness *epoch.WitnessStatement `cbor:"2,keyasint,omitempty"`
	// Aggregate is answered with Aggregate.
	Aggregate *AggregateRequest `cbor:"3,keyasint,omitempty"`
	// Migration is answered with Migration.
	Migration *MigrationRequest `cbor:"4,keyasint,omitempty"`
	// IsPing is answered with an empty response.
	IsPing bool `cbor:"5,keyasint,omitempty"`
}

// HostResponse has at most one field set. None is a refusal, which a later request may overcome.
type HostResponse struct {
	Signature *certificate.Signature      `cbor:"0,keyasint,omitempty"`
	Aggregate *certificate.Multisignature `cbor:"1,keyasint,omitempty"`
	Migration *MigrationResponse          `cbor:"2,keyasint,omitempty"`
}

// ShardReport is addressed to a coordinator of the cohort Recipient.
type ShardReport struct {
	_         struct{} `cbor:",toarray"`
	Recipient epoch.CohortID
	Proof     snapshot.IndexProof
}

// AggregateRequest asks a coordinator of the witness cohort at CohortIndex for its members'
// signatures of Statement. The first request starts their collection.
type AggregateRequest struct {
	_           struct{} `cbor:",toarray"`
	Statement   epoch.WitnessStatement
	CohortIndex int
}

// ManifestMessage is one step towards the manifest certificate with Timestamp, from the seat Sender
// to other seats of Cohort. At most one of Proposal, Vote and Decision is set. A message with none
// tells the other coordinators that a proposal is on its way.
type ManifestMessage struct {
	_         struct{} `cbor:",toarray"`
	Cohort    epoch.CohortID
	Sender    int
	Timestamp int64
	Proposal  *ManifestProposal
	Vote      *ManifestVote
	// Decision certifies the checkpoint that follows from the proposal of Proposer or, if that is nil, of Sender.
	Decision  *certificate.Multisignature
	Proposer  *int
	Signature []byte
}

// ManifestVote signs the checkpoint that follows from a proposal. It names that checkpoint's digest,
// so that a copy sent to another coordinator cannot displace the sender's vote there.
type ManifestVote struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint merkle.Hash
	Signature  certificate.Signature
}

// ManifestProposal holds the proofs of the leaf shards from which each member derives the manifests.
type ManifestProposal struct {
	// Compressed is an encoded list of them after DEFLATE. The shards of one cohort repeat its certificate and
	// the upper nodes of its index. It is empty if Aggregate holds them all.
	Compressed []byte
	// Aggregate is empty, or from protocol version 4 the result of snapshot.EncodeAggregate.
	Aggregate []byte
}

// MarshalCBOR implements cbor.Marshaler. A proposal is an array of its fields, without an empty Aggregate.
func (p *ManifestProposal) MarshalCBOR() ([]byte, error) {
	const maxOverhead = 16
	w := make(codec.Writer, 0, maxOverhead+p.Length())
	if len(p.Aggregate) == 0 {
		return w.AppendArray(1).AppendBytes(p.Compressed), nil
	}
	return w.AppendArray(2).AppendBytes(p.Compressed).AppendBytes(p.Aggregate), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *ManifestProposal) UnmarshalCBOR(data []byte) error {
	r := codec.NewReader(data)
	if !codec.IsArrayOf(data, 2) {
		r.ReadArray(1)
		*p = ManifestProposal{Compressed: r.ReadBytes()}
		return r.Finish()
	}
	r.ReadArray(2)
	if *p = (ManifestProposal{Compressed: r.ReadBytes(), Aggregate: r.ReadBytes()}); len(p.Aggregate) == 0 {
		return fmt.Errorf("%w: manifest proposal lists an empty aggregate", codec.ErrMalformed)
	}
	return r.Finish()
}

// Length returns the size of p in bytes.
func (p *ManifestProposal) Length() int { return len(p.Compressed) + len(p.Aggregate) }

// NewManifestProposal returns the proposal of reports, each with its own signatures.
func NewManifestProposal(reports []snapshot.IndexProof) *ManifestProposal {
	var buffer bytes.Buffer
	writer, _ := flate.NewWriter(&buffer, flate.DefaultCompression) // the level is valid, and a Buffer never fails
	_, _ = writer.Write(codec.Encode(reports))
	_ = writer.Close()
	return &ManifestProposal{Compressed: buffer.Bytes()}
}

// DecodeReports fails if the encoded reports exceed maxLength bytes, or if p is padded. Relays would forward the padding.
func (p *ManifestProposal) DecodeReports(maxLength int) (reports []snapshot.IndexProof, _ error) {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(p.Compressed)), int64(maxLength)))
	if err != nil {
		return nil, fmt.Errorf("%w: manifest proposal: %w", codec.ErrMalformed, err)
	}
	// DEFLATE stores incompressible input with a header of five bytes per block.
	if limit := len(encoded) + len(encoded)/100 + 64; len(p.Compressed) > limit {
		return nil, fmt.Errorf("%w: manifest proposal has compressedLength=%d, limit is %d", codec.ErrMalformed, len(p.Compressed), limit)
	}
	// One byte of a shard table becomes a whole entry, so decoding ends at the first report with one.
	var items []codec.RawItem
	if err := codec.Decode(encoded, &items); err != nil {
		return nil, err
	}
	for index, item := range items {
		var report snapshot.IndexProof
		if err := codec.Decode(item, &report); err != nil {
			return nil, err
		}
		if report.Summary.Tree != nil {
			return nil, fmt.Errorf("%w: manifest proposal has a shard table in the report at index=%d", codec.ErrMalformed, index)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// ComputeDigest returns the message that the sender signs with its identity key.
func (m *ManifestMessage) ComputeDigest(network record.NetworkID) merkle.Hash {
	unsigned := *m
	unsigned.Signature = nil
	return codec.ComputeDigest("cohortnet/manifest-message/1", network[:], &unsigned)
}
