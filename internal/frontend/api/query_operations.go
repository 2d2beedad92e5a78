package api

import (
	"context"
	"net/url"

	"example.com/cohortnet/internal/node/read/proof"
)

// SampleByQuery is Sample with the parameters in the URL query string rawQuery.
func (l *Lookups) SampleByQuery(ctx context.Context, topic, rawQuery string) (*Result, error) {
	var query SampleQuery
	given, _ := url.ParseQuery(rawQuery) // Decode reports the error
	if !given.Has("resume") {
		query.Count = DefaultSampleCount
	}
	if err := BindSampleQuery(&query).Decode(rawQuery); err != nil {
		return nil, err
	}
	result, err := l.Sample(ctx, topic, query)
	if err == nil && result.Status == StatusPartial && !query.AllowPartial && given.Has("allow_partial") {
		return nil, &Error{
			Status: StatusRefused, Reason: "the resumed sample is partial, and allow_partial=false",
			Faults: result.Faults, ResumeToken: result.ResumeToken, Trace: result.Trace,
		}
	}
	return result, err
}

// ListByQuery is List with the parameters in rawQuery.
func (l *Lookups) ListByQuery(ctx context.Context, topic, rawQuery string) (*Result, error) {
	var query ListQuery
	if err := BindListQuery(&query).Decode(rawQuery); err != nil {
		return nil, err
	}
	return l.List(ctx, topic, query)
}

// DownloadSnapshotByQuery is DownloadSnapshot with the rules in rawQuery.
func (l *Lookups) DownloadSnapshotByQuery(ctx context.Context, topic, rawQuery string) (*proof.Document, error) {
	rules := proof.Rules{Count: DefaultSampleCount}
	if err := BindRules(&rules).Decode(rawQuery); err != nil {
		return nil, err
	}
	return l.DownloadSnapshot(ctx, topic, rules)
}

// CreateDrawByQuery is CreateDraw with the seed in rawQuery, and the JSON snapshot that readDocument returns.
func (l *Lookups) CreateDrawByQuery(rawQuery string, readDocument func() ([]byte, error)) (*proof.Document, error) {
	var seed string
	snapshot, err := Parameters{"seed": &seed}.decodeWithDocument(rawQuery, readDocument)
	if err != nil {
		return nil, err
	}
	return l.CreateDraw(snapshot, seed)
}

// VerifyDocumentByQuery is VerifyDocument with the commitment in rawQuery, and the JSON document that readDocument returns.
func (l *Lookups) VerifyDocumentByQuery(rawQuery string, readDocument func() ([]byte, error)) (*Verification, error) {
	var expected Commitment
	document, err := Parameters{"digest": &expected.Digest, "seed": &expected.Seed}.decodeWithDocument(rawQuery, readDocument)
	if err != nil {
		return nil, err
	}
	return l.VerifyDocument(document, expected)
}

// decodeWithDocument reads the document only if rawQuery is valid.
func (p Parameters) decodeWithDocument(rawQuery string, readDocument func() ([]byte, error)) (*proof.Document, error) {
	if err := p.Decode(rawQuery); err != nil {
		return nil, err
	}
	encoded, err := readDocument()
	if err != nil {
		return nil, err
	}
	return proof.Parse(encoded)
}
