package snapshot

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ErrProvisional reports a valid proof from a seal, or from a cohort whose predecessor can still certify.
// The record is served but not saved; the provider submits it again.
var ErrProvisional = errors.New("registration is provisional")

// Receipt proves that more than two thirds of the owning cohort stored a record durably.
type Receipt struct {
	_     struct{} `cbor:",toarray"`
	Index IndexProof
	Key   KeyProof
}

// Verify returns the record that r proves saved. header and cohort are those that the certificate
// names. If the cohort held a newer record than the submitted one, the receipt is for the newer one.
func (r *Receipt) Verify(header *epoch.Header, cohort *epoch.Cohort) (record.Record, error) {
	saved, err := record.Parse(r.Key.Record)
	if err != nil {
		return record.Record{}, err
	}
	position := Entry{Record: saved}.ComputePosition()
	if _, _, err := r.Key.Verify(r.Index.Summary.Root, position); err != nil {
		return record.Record{}, err
	}
	if err := r.Index.Verify(header, cohort, header.Layout.FindShard(saved.Topic(), position)); err != nil {
		return record.Record{}, err
	}
	if checkpoint := &r.Index.Certificate.Checkpoint; checkpoint.Kind != KindState || checkpoint.IsProvisional() {
		return record.Record{}, fmt.Errorf("%w: cohort=%s is in a handover", ErrProvisional, checkpoint.Cohort)
	}
	return saved, nil
}
