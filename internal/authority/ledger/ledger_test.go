package ledger

import (
	"bytes"
	"errors"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func TestReplicaRestoredBeforeEveryBlockStaysIdentical(t *testing.T) {
	t.Parallel()
	c := newChain(t, func(p *epoch.Parameters) { p.CohortCapacity = 250 })
	c.executeBlock = func(blockTime int64, transactions [][]byte) {
		replica, err := Decode(c.genesis, c.Encode())
		requireSuccess(t, err)
		replica.ExecuteBlock(blockTime, transactions)
		c.ExecuteBlock(blockTime, transactions)
		if !bytes.Equal(replica.Encode(), c.Encode()) || replica.RosterSize() != c.RosterSize() {
			t.Fatalf("replicas differ at height=%d", c.Height())
		}
	}
	c.commitUnanimously(newJoinBatch(0, 40))
	c.commitUntilHeader()
	c.commitClaims(newTicketClaims(0, 500, getTestTopic(), 1))
	c.commitUntilHeader()
	c.commitUnanimously(newDepartureBatch(0, 10))
	c.replaceAuthority(0, 1, 2, 3)
	c.commitUntilHeader()
	expectEqual(t, "Epoch", c.commitUntilEpoch().Epoch, 2)
}

func TestReplayedAndAlteredTransactionsAreRejected(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	valid := c.signers[1].SignBatch(c.Ledger, &Batch{})
	for offset := range valid {
		altered := bytes.Clone(valid)
		altered[offset] ^= 1
		if _, err := c.CheckTransaction(altered); !errors.Is(err, rules.ErrInvalidTransaction) {
			t.Errorf("altered offset=%d: error=%v, expected ErrInvalidTransaction", offset, err)
		}
	}
	sequence := c.GetSequence(1)
	c.ExecuteBlock(c.now, [][]byte{valid, valid})
	hash := c.Hash()
	c.ExecuteBlock(c.now, [][]byte{valid})
	expectEqual(t, "sequence", c.GetSequence(1), sequence+1)
	expectEqual(t, "Hash after a replay", c.Hash(), hash)
}

// replaceAuthority commits the votes of voters for a successor of the authority at index.
func (c *chain) replaceAuthority(index int, voters ...int) {
	signer, successor := newTestAuthority(testAuthorityCount + len(c.Replacements()))
	predecessor := c.Authorities()[index].Key
	for _, voter := range voters {
		var batch Batch
		c.signers[voter].AddBallot(c.Ledger, &batch, []Proposal{{Action: ActionReplace, Key: predecessor, Successor: successor}}, 0)
		c.commitBlock(batch, voter)
	}
	if signer.FindIndex(c.Ledger) == index {
		c.signers[index] = signer
	}
}

func TestReplacementNeedsQuorumAndRetiresTicketKey(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	predecessor := c.Authorities()[0].Key
	c.replaceAuthority(0, 1, 2)
	expectEqual(t, "authority key after 2 votes", c.Authorities()[0].Key, predecessor)

	c.replaceAuthority(0, 3)
	header := c.commitUntilHeader()
	expectEqual(t, "TicketSigners[0]", header.TicketSigners[0], predecessor)
	expectEqual(t, "TicketSigners[4]", header.TicketSigners[4], c.Authorities()[0].Key)

	c.advanceTime(2 * c.genesis.Parameters.TicketLifetime)
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	expectEqual(t, "TicketSigners[0] after its tickets expired", c.commitUntilHeader().TicketSigners[0], record.PublicKey{})
}

func TestHeadersVerifyAfterEveryAuthorityWasReplaced(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	for index := range testAuthorityCount {
		c.replaceAuthority(index, 0, 1, 2)
	}
	c.commitUnanimously(newJoinBatch(0, 4))
	replacements := c.commitUntilHeader().Replacements
	expectEqual(t, "replacement count", len(replacements), testAuthorityCount)
	if _, err := c.genesis.ApplyReplacements(replacements[1:]); err == nil {
		t.Error("a chain without its first replacement was accepted")
	}
}

// FuzzBatch checks that no batch of one authority changes the members, the roster or the authorities.
func FuzzBatch(f *testing.F) {
	c := newChain(f, nil)
	var states [][]byte
	addSeed := func(batch *Batch) {
		f.Add(uint8(len(states)), codec.Encode(batch))
		states = append(states, c.Encode())
	}
	c.rewriteBatch = addSeed
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	batch := newJoinBatch(3, 2)
	batch.Claims = append(batch.Claims, newTicketClaim(0, getTestTopic(), 1))
	_, successor := newTestAuthority(9)
	c.signers[0].AddBallot(c.Ledger, &batch, []Proposal{{Action: ActionReplace, Key: c.Authorities()[1].Key, Successor: successor}, {Action: ActionBan, Key: newClaim(0).Key}}, c.now)
	addSeed(&batch)
	signed := c.Headers()[0]
	signed.Header.Layout = epoch.Layout{CohortCount: 2, Splits: []epoch.ShardID{epoch.GetRootShard(getTestTopic())}, ChildOwners: make([][4]uint8, 1)}
	signed.Header.TopicStripes = []epoch.StripeSet{{Topic: getTestTopic()}}
	batch.Import, batch.Claims[0].HasLongLease, batch.Presence[0].RoundTrip = &History{Headers: []epoch.SignedHeader{signed}}, true, 9
	f.Add(uint8(len(states)-1), c.encodeBatch(&batch))

	f.Fuzz(func(t *testing.T, stateIndex uint8, encodedBatch []byte) {
		l, err := Decode(c.genesis, states[int(stateIndex)%len(states)])
		requireSuccess(t, err)
		getCounts := func() [3]int { return [3]int{l.MemberCount(), l.RosterSize(), len(l.Replacements())} }
		expected := getCounts()
		l.applyTransaction(&rules.Transaction{Batch: encodedBatch})
		l.ExecuteBlock(l.Time(), [][]byte{encodedBatch})
		expectEqual(t, "member, roster and replacement counts", getCounts(), expected)
		_, err = Decode(c.genesis, l.Encode())
		requireSuccess(t, err)
		copied, err := l.CopyState().Encode()
		requireSuccess(t, err)
		expectEqual(t, "a StateCopy encodes the state", bytes.Equal(copied, l.Encode()), true)
	})
}
