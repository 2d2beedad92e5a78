package cohortnet

import (
	"context"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Proof is a snapshot or a draw that can be verified with only the genesis. Its JSON encoding is the
// file format of "cohortnet draw" and "cohortnet verify".
type Proof = proof.Document

// ErrInvalidProof reports a Proof that is malformed, or whose evidence does not establish its claims.
var ErrInvalidProof = proof.ErrInvalid

// ParseProof decodes the JSON encoding of a Proof without verifying it.
func ParseProof(data []byte) (*Proof, error) {
	parsed, err := proof.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return parsed, nil
}

// DrawOptions are the rules of a public draw. The fields are those of SampleOptions.
type DrawOptions struct {
	Count          int
	ReserveCount   int
	WeightCap      uint64
	MaxPerOperator int
	Filter         Filter
}

// DownloadSnapshot is DownloadSnapshotWithOptions with only a count and a filter.
func (n *Node) DownloadSnapshot(ctx context.Context, topic string, count int, filter Filter) (*Proof, error) {
	return n.DownloadSnapshotWithOptions(ctx, topic, DrawOptions{Count: count, Filter: filter})
}

// DownloadSnapshotWithOptions returns all records of topic. Its Digest commits to them and to options.
// Publish the digest before the seed of the draw exists, and the caller cannot influence the draw.
func (n *Node) DownloadSnapshotWithOptions(ctx context.Context, topic string, options DrawOptions) (*Proof, error) {
	parsed, err := parseScope(topic, options.Filter)
	if err != nil {
		return nil, err
	}
	rules := proof.Rules{
		Count: options.Count, Filter: parsed.filter,
		Options: sampling.Options{ReserveCount: options.ReserveCount, WeightCap: options.WeightCap, MaxPerOperator: options.MaxPerOperator},
	}
	if err := rules.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	downloaded, err := n.peer.Seeker().Download(ctx, parsed.topic)
	if err != nil {
		return nil, err
	}
	return proof.NewSnapshot(topic, downloaded, rules), nil
}

// Draw selects Providers and Reserves from the result of Node.DownloadSnapshot with publicSeed. It judges leases
// at the snapshot's time, so the members may have left since. If too few providers match, it selects
// all of them, and CountShortfall of the result is positive.
func Draw(genesis *Genesis, snapshot *Proof, publicSeed string) (*Proof, error) {
	if genesis == nil || snapshot == nil {
		return nil, fmt.Errorf("%w: genesis or snapshot is nil", ErrInvalidArgument)
	}
	draw, err := proof.Draw(genesis, snapshot, publicSeed)
	if err != nil && !errors.Is(err, ErrInvalidProof) {
		err = fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return draw, err
}

// VerifyDraw checks that draw.Providers and draw.Reserves are what publicSeed selects from the snapshot with digest.
// The caller checks that draw's Topic, Rules and SnapshotTime are the agreed ones, and that
// draw.CountShortfall is 0 if it needs all Rules.Count providers.
func VerifyDraw(genesis *Genesis, draw *Proof, digest, publicSeed string) error {
	if genesis == nil || draw == nil {
		return fmt.Errorf("%w: genesis or draw is nil", ErrInvalidArgument)
	}
	if _, err := proof.Verify(genesis, draw); err != nil {
		return err
	}
	if err := draw.CheckDigest(digest); err != nil {
		return err
	}
	return draw.CheckSeed(publicSeed)
}
