package api

import (
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/proof"
)

// Commitment holds what the organizer of a draw published. A nil field is not checked.
type Commitment struct{ Digest, Seed *string }

// Verification describes a valid document: its claims and what they mean.
type Verification struct {
	Valid bool `json:"valid"`
	proof.Document
	Population  uint64    `json:"population,omitzero"`
	SignerCount int       `json:"signer_count"`
	ExpiresAt   time.Time `json:"expires_at,omitzero"`
	// Shortfall is the number of providers that a sample or a draw lacks because no more matched.
	Shortfall int `json:"shortfall,omitzero"`
	// LapsedCount is the number of records that a sample skipped because they expired between the snapshot and CheckedAt.
	LapsedCount int `json:"lapsed_count,omitzero"`
	// Committed is set for a draw that matches both an expected digest and an expected seed.
	Committed bool   `json:"committed"`
	Meaning   string `json:"meaning"`
}

// VerifyDocument checks document against genesis and expected, without network requests.
func VerifyDocument(genesis *epoch.Genesis, document *proof.Document, expected Commitment) (*Verification, error) {
	report, err := proof.Verify(genesis, document)
	if err == nil && expected.Digest != nil {
		err = document.CheckDigest(*expected.Digest)
	}
	if err == nil && expected.Seed != nil {
		err = document.CheckSeed(*expected.Seed)
	}
	if err != nil {
		return nil, err
	}
	return newVerification(document, report, expected.Digest != nil && expected.Seed != nil), nil
}

// VerifyDocument is the function VerifyDocument for the node's network.
func (l *Lookups) VerifyDocument(document *proof.Document, expected Commitment) (*Verification, error) {
	verification, err := VerifyDocument(l.reader.Genesis(), document, expected)
	if err != nil {
		return nil, NewError(StatusInvalid, "%v", err)
	}
	return verification, nil
}

// CreateDraw is proof.Draw for the node's network.
func (l *Lookups) CreateDraw(snapshot *proof.Document, seed string) (*proof.Document, error) {
	draw, err := proof.Draw(l.reader.Genesis(), snapshot, seed)
	if err != nil {
		return nil, NewError(StatusInvalid, "%v", err)
	}
	return draw, nil
}

func newVerification(document *proof.Document, report *proof.Report, isCommitted bool) *Verification {
	v := &Verification{Valid: true, Document: *document, Population: report.Population, SignerCount: report.SignerCount, Committed: isCommitted}
	v.Evidence, v.Shortfall, v.LapsedCount = nil, document.CountShortfall(), report.LapsedCount
	const drawLabel = "This is a draw on a past snapshot, not a live lookup: leases were judged at the snapshot time. "
	switch {
	case document.Kind == proof.KindSample:
		v.Meaning = "The members are genuine providers, but the seeker chose the seed and could have tried many. " +
			"This does not show that the sample is fair; a draw with a public seed does (see 'cohortnet snapshot')."
	case document.Kind == proof.KindDraw && isCommitted:
		v.Meaning = drawLabel + "The organizer could not influence it, provided that the digest was published before the seed was known."
	case document.Kind == proof.KindDraw:
		v.Meaning = drawLabel + "The organizer could have chosen the snapshot and the seed; verify with the published digest and seed to rule that out."
	case document.Kind == proof.KindSnapshot:
		v.Meaning = "The file holds every record of the topic at the snapshot time."
	case report.Records[0].IsWithdrawal():
		v.Population, v.Meaning = 0, "A quorum of the cohort saved the withdrawal. A later registration can have replaced it."
	default:
		v.Population, v.Meaning = 0, "A quorum of the cohort saved the registration. It can have been withdrawn or replaced since."
		v.ExpiresAt = time.UnixMilli(report.Records[0].ExpiresAt()).UTC()
	}
	if v.Shortfall > 0 {
		v.Meaning += fmt.Sprintf(" It has only %d of the %d providers that its rules ask for, because no more matched.", len(document.Providers), document.Rules.Count)
	}
	if report.IsSuperseded {
		v.Meaning += " The authorities behind it have been superseded since, and more than two thirds of them could have backdated it."
	}
	return v
}
