package resolver

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// replaceAuthority returns the chain by which the first authority hands over to the key with seed, and that key.
func (f *fixture) replaceAuthority(seed byte) ([]epoch.Replacement, ed25519.PrivateKey) {
	key := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))
	replacement := epoch.Replacement{Successor: epoch.Authority{Key: record.GetPublicKey(key), Address: memnet.GetAddress(authorityIndex)}}
	replacement.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, f.key, replacement.ComputeDigest(f.genesis.NetworkID(), 0))}
	return []epoch.Replacement{replacement}, key
}

// signHeader returns a header that creates its only cohort and activates after delay. previous can be nil.
func (f *fixture) signHeader(key ed25519.PrivateKey, chain []epoch.Replacement, generation uint64, delay time.Duration, previous *epoch.SignedHeader) *epoch.SignedHeader {
	activatesAt := time.Now().Add(delay).UnixMilli()
	header := epoch.Header{
		Network: f.genesis.NetworkID(), Generation: generation, ActivatesAt: activatesAt, ExpiresAt: activatesAt + f.genesis.Parameters.HeaderLifetime,
		Layout: epoch.Layout{CohortCount: 1}, Replacements: chain,
	}
	header.AddCohort(&epoch.Descriptor{Epoch: generation, Members: epoch.MemberList{{Address: memnet.GetAddress(0)}}})
	if previous != nil {
		header.LinkTo(&previous.Header)
	}
	return &epoch.SignedHeader{Header: header, Signatures: []epoch.AuthoritySignature{epoch.SignAsAuthority(0, key, header.ComputeDigest())}}
}

func (f *fixture) expectOutcome(r *Resolver, description string, signed *epoch.SignedHeader, expected error) {
	f.t.Helper()
	if _, err := r.AddHeader(signed); !errors.Is(err, expected) {
		f.t.Errorf("%s: err=%v, expected %v", description, err, expected)
	}
}

func TestPeerNeverReturnsToAnEarlierAuthoritySet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		chain, successorKey := f.replaceAuthority(1)
		otherChain, otherKey := f.replaceAuthority(2)
		last := f.signHeader(f.key, nil, 9, -time.Minute, nil)
		r := f.startPeer(0, "")
		f.expectOutcome(r, "the successor's pending header", f.signHeader(successorKey, chain, 10, time.Minute, last), nil)

		f.expectOutcome(r, "a later generation", f.signHeader(f.key, nil, 1000, time.Minute, nil), ErrSuperseded)
		f.expectOutcome(r, "another successor", f.signHeader(otherKey, otherChain, 1000, time.Minute, nil), ErrSuperseded)
		f.expectOutcome(r, "another predecessor", f.signHeader(f.key, nil, 9, -time.Second, nil), ErrSuperseded)
		f.expectOutcome(r, "an old generation that would be active", f.signHeader(f.key, nil, 5, -time.Second, nil), ErrSuperseded)
		f.expectOutcome(r, "the linked predecessor", last, nil)

		old := f.signHeader(f.key, nil, 5, -time.Hour, nil)
		time.Sleep(2 * time.Minute)
		f.expectOutcome(r, "an old generation whose cohorts have ended", old, nil)
	})
}

func TestGenesisFileExcludesEarlierAuthoritySets(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		forged := f.publishEpoch()
		r := f.startPeer(0, directory)
		f.seatPeer(r, 0)
		r.SaveCache()

		f.genesis.Replacements, _ = f.replaceAuthority(1)
		r = f.startPeer(0, directory)
		f.check(r.AddHeaders([]epoch.HeaderUpdate{{Whole: forged}})) // a peer that lags is not faulty
		if generation, contactCount := r.GetLatestGeneration(), len(r.ListContacts()); generation != 0 || contactCount == 0 {
			t.Errorf("generation=%d, contactCount=%d, expected only the stored contacts", generation, contactCount)
		}
	})
}

func TestLaterAuthoritiesDisplaceAForgedHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		chain, successorKey := f.replaceAuthority(1)
		r := f.startPeer(0, "")
		f.expectOutcome(r, "a header before the peer knows of the change", f.signHeader(f.key, nil, 1000, 0, nil), nil)
		f.expectOutcome(r, "the successor's header", f.signHeader(successorKey, chain, 10, 0, nil), nil)
		if generation := r.GetLatestGeneration(); generation != 10 {
			t.Errorf("generation=%d, expected 10", generation)
		}
	})
}

func TestPeerDoesNotJoinTwoHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		own, other := f.signHeader(f.key, nil, 5, -time.Minute, nil), f.signHeader(f.key, nil, 5, -time.Second, nil)
		r := f.startPeer(0, "")
		f.expectOutcome(r, "the first header", own, nil)
		f.expectOutcome(r, "the same generation", other, ErrConflict)
		f.expectOutcome(r, "the other history's next header", f.signHeader(f.key, nil, 6, 0, other), ErrConflict)
		f.expectOutcome(r, "a lower generation of a later time", f.signHeader(f.key, nil, 3, 0, nil), ErrConflict)
		f.expectOutcome(r, "the next header", f.signHeader(f.key, nil, 6, 0, own), nil)
	})
}

// The retired key signs a second replacement, and a peer with the first genesis file receives that branch first.
func TestKnownIssueSupersededAuthoritiesMisleadANewcomer(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		chain, successorKey := f.replaceAuthority(1)
		forgedChain, forgedKey := f.replaceAuthority(2)
		genuine, forged := f.signHeader(successorKey, chain, 10, 0, nil), f.signHeader(forgedKey, forgedChain, 1000, 0, nil)
		newcomer := f.startPeer(0, "")
		_, _ = newcomer.AddHeader(forged) // The generation shows the outcome.
		_, err := newcomer.AddHeader(genuine)
		if generation := newcomer.GetLatestGeneration(); generation != genuine.Header.Generation {
			failure = fmt.Errorf("the newcomer follows the forged generation=%d, and rejects the genuine header: %w", generation, err)
		}

		f.genesis.Replacements = chain
		informed := f.startPeer(1, "")
		f.expectOutcome(informed, "the forged header with the current genesis file", forged, ErrSuperseded)
		f.expectOutcome(informed, "the genuine header with the current genesis file", genuine, nil)
	})
	knownissue.Report(t, "misled-newcomer", failure)
}
