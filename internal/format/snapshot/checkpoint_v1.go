package snapshot

import (
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

const version1FieldCount = 7

// checkpointVersion1 is the encoding of the checkpoints in receipts, proofs and snapshots of
// protocol version 1.
type checkpointVersion1 struct {
	_            struct{} `cbor:",toarray"`
	Cohort       epoch.CohortID
	Timestamp    int64
	Root         merkle.Hash
	RecordCount  uint32
	IsSealed     bool
	IsRecovering bool
	Gaps         []Gap
}

// Version1Fields holds the signed fields that only a checkpoint of protocol version 1 has.
type Version1Fields struct {
	IsRecovering bool
	Gaps         []Gap
}

// Gap names an earlier cohort whose sealed state is missing from a state of protocol version 1.
type Gap struct {
	_      struct{} `cbor:",toarray"`
	Source epoch.CohortID
	// FencedAt is a time after which Source issues no receipt.
	FencedAt int64
}

func (c *Checkpoint) convertToVersion1() *checkpointVersion1 {
	return &checkpointVersion1{
		Cohort: c.Cohort, Timestamp: c.Timestamp, Root: c.Root, RecordCount: c.RecordCount,
		IsSealed: c.IsSealed(), IsRecovering: c.Version1.IsRecovering, Gaps: c.Version1.Gaps,
	}
}

func (c *Checkpoint) decodeVersion1(data []byte) error {
	var v checkpointVersion1
	if err := codec.Decode(data, &v); err != nil {
		return err
	}
	*c = Checkpoint{
		Cohort: v.Cohort, Timestamp: v.Timestamp, Root: v.Root, RecordCount: v.RecordCount,
		HasGap:   v.IsRecovering || len(v.Gaps) > 0,
		Version1: &Version1Fields{IsRecovering: v.IsRecovering, Gaps: v.Gaps},
	}
	switch {
	case v.IsSealed:
		c.Kind = KindLateSeal
	case slices.ContainsFunc(v.Gaps, func(gap Gap) bool { return gap.FencedAt > v.Timestamp }):
		c.Kind = KindProvisional
	}
	return nil
}
