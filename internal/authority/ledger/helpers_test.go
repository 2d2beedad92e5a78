package ledger

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	testAuthorityCount = 4
	testBlockInterval  = 500
	testPort           = 7000
)

// chain drives one ledger with the batches of four authorities, in virtual time.
type chain struct {
	*Ledger
	t       testing.TB
	signers []*Signer
	now     int64
	// rewriteBatch, if not nil, alters the batches of authority 0.
	rewriteBatch func(*Batch)
	// executeBlock applies a block. A test replaces it to observe blocks.
	executeBlock func(blockTime int64, transactions [][]byte)
}

func newTestAuthority(number int) (*Signer, epoch.Authority) {
	signer := &Signer{SigningKey: fixture.DeriveKey("authority", number), DecryptionKey: codec.ComputeDigest("decryption", number)}
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + number)}), testPort)
	return signer, epoch.Authority{
		Key: record.GetPublicKey(signer.SigningKey), Address: address, EncryptionKey: signer.DecryptionKey.DeriveEncryptionKey(),
		ConsensusKey: record.GetPublicKey(fixture.DeriveKey("consensus", number)), ConsensusAddress: address,
	}
}

func newChain(t testing.TB, configure func(*epoch.Parameters)) *chain {
	return newChainOfSize(t, testAuthorityCount, configure)
}

// newSingleAuthorityChain suits tests with many draws, because its seeds cost an eighth of the pairings.
func newSingleAuthorityChain(t testing.TB, configure func(*epoch.Parameters)) *chain {
	return newChainOfSize(t, 1, configure)
}

func newChainOfSize(t testing.TB, authorityCount int, configure func(*epoch.Parameters)) *chain {
	return newChainOfVersion(t, epoch.ProtocolVersion, authorityCount, configure)
}

func newChainOfVersion(t testing.TB, protocolVersion, authorityCount int, configure func(*epoch.Parameters)) *chain {
	genesis := &epoch.Genesis{Version: epoch.GenesisVersion, Parameters: epoch.DefaultParameters(), ProtocolVersion: protocolVersion}
	p := &genesis.Parameters
	p.CohortSize, p.CohortCount, p.MinRosterSize, p.EpochDuration, p.SplitThreshold = 4, 2, 4, 60_000, 100
	if configure != nil {
		configure(p)
	}
	c := &chain{t: t, now: 1_800_000_000_000}
	for index := range authorityCount {
		signer, authority := newTestAuthority(index)
		c.signers, genesis.Authorities = append(c.signers, signer), append(genesis.Authorities, authority)
	}
	requireSuccess(t, genesis.Finalize())
	c.Ledger = New(genesis)
	c.executeBlock = c.ExecuteBlock
	c.commitBlock(Batch{})
	return c
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s=%v, expected %v", name, actual, expected)
	}
}

// commitBlock executes a block in which senders submit batch, and every authority its contributions.
func (c *chain) commitBlock(batch Batch, senders ...int) {
	batches := make([]Batch, len(c.signers))
	for _, sender := range senders {
		batches[sender] = batch
	}
	var transactions [][]byte
	for index, signer := range c.signers {
		requireSuccess(c.t, signer.AddContributions(c.Ledger, &batches[index]))
		if index == 0 && c.rewriteBatch != nil {
			c.rewriteBatch(&batches[index])
		}
		if !batches[index].IsEmpty() {
			transactions = append(transactions, signer.SignBatch(c.Ledger, &batches[index]))
		}
	}
	c.now += testBlockInterval
	c.executeBlock(c.now, transactions)
}

func (c *chain) advanceTime(duration int64) {
	c.now += duration
	c.commitBlock(Batch{})
}

// commitUntilHeader returns the next header after verifying it as a peer does.
func (c *chain) commitUntilHeader() *epoch.Header {
	c.t.Helper()
	getGeneration := func() uint64 {
		if latest := c.GetLatestHeader(); latest != nil {
			return latest.Generation
		}
		return 0
	}
	for previous, deadline := getGeneration(), c.now+c.genesis.Parameters.HeaderLifetime; getGeneration() == previous; c.commitBlock(Batch{}) {
		if c.now > deadline {
			c.t.Fatalf("no header followed generation=%d", previous)
		}
	}
	header, err := c.genesis.VerifyHeader(&c.Headers()[len(c.Headers())-1])
	requireSuccess(c.t, err)
	return header
}

func deriveSeatKey(key record.PublicKey) *certificate.PrivateKey {
	return certificate.NewPrivateKey(certificate.Seed(key))
}

// newClaim returns the claim of a peer that takes no seat and is alone in its subnet.
func newClaim(peerIndex int) Claim {
	address := [4]byte(binary.BigEndian.AppendUint32(nil, uint32(1<<16+peerIndex)<<8|1))
	return Claim{Key: codec.ComputeDigest("peer", peerIndex), Address: netip.AddrFrom4(address), Versions: epoch.GetSupportedVersions()}
}

func addPeer(batch *Batch, claim Claim, seatKey certificate.PublicKey) {
	claim.SeatKey = &seatKey
	batch.Claims = append(batch.Claims, claim)
	batch.Presence = append(batch.Presence, rules.PresenceVote{Key: claim.Key, Address: netip.AddrPortFrom(claim.Address, testPort)})
}

func newJoinBatch(firstIndex, peerCount int) (batch Batch) {
	for i := range peerCount {
		claim := newClaim(firstIndex + i)
		addPeer(&batch, claim, deriveSeatKey(claim.Key).PublicKey())
	}
	return batch
}

func newDepartureBatch(firstIndex, peerCount int) (batch Batch) {
	for i := range peerCount {
		batch.Presence = append(batch.Presence, rules.PresenceVote{Key: newClaim(firstIndex + i).Key})
	}
	return batch
}

func (c *chain) commitUnanimously(batch Batch) {
	c.commitBlock(batch, listIndexes(0, len(c.signers))...)
}

// submitClaim commits f+1 votes for claim and returns its outcome afterwards.
func (c *chain) submitClaim(claim Claim) message.Outcome {
	c.commitBlock(Batch{Claims: []Claim{claim}}, 1, 2)
	return c.EvaluateClaim(&claim)
}

func (c *chain) getCohort(header *epoch.Header, index int) *epoch.Cohort {
	cohort, err := header.VerifyDescriptor(index, c.GetDescriptors(header)[index])
	requireSuccess(c.t, err)
	return cohort
}
