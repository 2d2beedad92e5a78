package adversary

import (
	"cmp"
	"math"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

type (
	pinCall      = call[message.PinRequest, message.PinResponse]
	ranksCall    = call[message.FetchRanksRequest, message.FetchRanksResponse]
	keyCall      = call[message.FetchKeyRequest, message.FetchKeyResponse]
	versionsCall = call[message.ServerProbe, message.VersionList]
	deltaCall    = call[message.FetchShardDeltaRequest, message.FetchShardDeltaResponse]
)

// editPins returns the rule that applies edit to the snapshots that the peer offers to seekers and to followers.
func editPins(edit func(*Liar, *pinCall) verdict) rule {
	pin, poll := newRule(OutgoingResponse, rpc.Pin, edit), newRule(OutgoingResponse, rpc.Poll, edit)
	return rule{OutgoingResponse, func(l *Liar, exchange *Exchange) verdict {
		return cmp.Or(pin.apply(l, exchange), poll.apply(l, exchange))
	}}
}

// answerProbeAtOnce makes the liar seem as near and as idle as its link allows, whatever it holds.
func answerProbeAtOnce(_ *Liar, c *call[message.ServerProbe, message.Capacity]) verdict {
	c.response = &message.Capacity{}
	return overstateCapacity(c.response)
}

func withholdRecords(_ *Liar, exchange *Exchange) verdict {
	return dropIf(rpc.FetchRanks.Matches(exchange.Request) || rpc.FetchKey.Matches(exchange.Request) || rpc.FetchShardDelta.Matches(exchange.Request))
}

// solicitFetches claims to hold every shard, so that the seeker reveals its ranks to the liar.
func solicitFetches(_ *Liar, c *pinCall) verdict {
	return overstateCapacity(&c.response.Capacity)
}

func overstateCapacity(capacity *message.Capacity) verdict {
	genuine := *capacity
	*capacity = message.Capacity{ServesRecords: true, IsIdle: true}
	return reportAlteredIf(*capacity != genuine)
}

// abortUnfavorableFetch answers only if the ranks select more accomplices than the fetches that the
// coalition has seen on average. It biases any seeker that redraws after a timeout.
func (l *Liar) abortUnfavorableFetch(c *ranksCall) verdict {
	var recordCount, rivalCount uint64
	for _, proof := range c.response.Proofs {
		for _, encoded := range proof.Records {
			if recordCount++; l.isRival(encoded) {
				rivalCount++
			}
		}
	}
	return dropIf(rivalCount*l.coalition.fetchedRecordCount.Add(recordCount) >= recordCount*l.coalition.fetchedRivalCount.Add(rivalCount))
}

// replaceFetchedRecords returns the rule that serves replace(records, index) for each requested record.
func replaceFetchedRecords(replace func(l *Liar, records [][]byte, index int) []byte) rule {
	return newRule(OutgoingResponse, rpc.FetchRanks, func(l *Liar, c *ranksCall) verdict {
		isAltered := false
		for _, proof := range c.response.Proofs {
			for i, genuine := range proof.Records {
				proof.Records[i] = replace(l, proof.Records, i)
				isAltered = isAltered || string(proof.Records[i]) != string(genuine)
			}
		}
		return reportAlteredIf(isAltered)
	})
}

func (l *Liar) forgeFirstRecord(records [][]byte, index int) []byte {
	if index > 0 {
		return records[index]
	}
	return l.forgeRecord(records[index])
}

// expireFirstRecord substitutes a validly signed record of the liar whose lease has ended.
func (l *Liar) expireFirstRecord(records [][]byte, index int) []byte {
	genuine, err := record.Parse(records[index])
	if err != nil || index > 0 {
		return records[index]
	}
	return l.signRecord(l.identityKey, genuine, l.now()-2*l.coalition.config.Genesis.Parameters.DefaultLease)
}

// replaceRival substitutes the genuine record of an accomplice from the same response.
func (l *Liar) replaceRival(records [][]byte, index int) []byte {
	for offset := range records {
		if candidate := records[(index+offset)%len(records)]; !l.isRival(candidate) {
			return candidate
		}
	}
	return records[index]
}

// chooseOwnRanks makes the honest peer prove other ranks than the seeker drew.
func chooseOwnRanks(_ *Liar, c *ranksCall) verdict {
	isAltered := false
	for _, shard := range c.request.Shards {
		for i, rank := range shard.Ranks {
			isAltered = isAltered || rank != uint32(i)
			shard.Ranks[i] = uint32(i)
		}
	}
	return reportAlteredIf(isAltered)
}

// censorReads returns the rules of a server that omits the selected records from deltas, and
// answers a request for one with the genuine absence proof of an adjacent position.
func censorReads(isCensored censor) []rule {
	return []rule{
		editDeltaPages(isCensored.filterDelta),
		newRule(OutgoingResponse, rpc.FetchKey, func(l *Liar, c *keyCall) verdict {
			if !isCensored(l, c.response.Record) {
				return unchanged
			}
			c.request.Position[len(merkle.Key{})-1] ^= 1
			if c.response = queryOwnPeer(l, rpc.FetchKey, c.request); c.response == nil {
				return dropped
			}
			return altered
		}),
	}
}

func editDeltaPages(edit deltaEdit) rule {
	return newRule(OutgoingResponse, rpc.FetchShardDelta, func(l *Liar, c *deltaCall) verdict {
		return reportAlteredIf(c.response.Page != nil && edit(l, &c.response.Page.Delta))
	})
}

// distortPins returns the rule that claims distorted populations under a genuine certificate.
func distortPins(distort countDistortion) rule {
	return editPins(func(_ *Liar, c *pinCall) verdict {
		if c.response.Proof == nil {
			return unchanged
		}
		c.response.Proof.Summary = distort.applyTo(c.response.Proof.Summary)
		return altered
	})
}

// pinOldestFreshSnapshot keeps offering a snapshot until it is about to become stale.
func (l *Liar) pinOldestFreshSnapshot(c *pinCall) verdict {
	proof := c.response.Proof
	if proof == nil {
		return unchanged
	}
	lifetime := snapshot.RateEntries(proof.ListEntries(), l.now()).OldestTimestamp + epoch.MaxSnapshotAge - l.now()
	var isReplayed bool
	c.response.Proof, isReplayed = l.oldSnapshots.loadOrStore(l.now(), c.request.Topic, proof, lifetime)
	return reportAlteredIf(isReplayed)
}

// misroutePin falsifies every hint. It claims that the topic is empty, or sends no snapshot, or
// sends the genuine one so that the seeker believes the hints.
func (l *Liar) misroutePin(c *pinCall) verdict {
	response := c.response
	response.Referrals.ReplicaCount = uint16(l.drawInt(2) * math.MaxUint16)
	response.Referrals.Replicas = []netip.AddrPort{c.Remote}
	for i := range response.Referrals.Members {
		response.Referrals.Members[i] = []netip.AddrPort{c.Remote}
	}
	switch variant := l.drawInt(3); {
	case variant == 0:
		response.Proof = nil
	case variant == 1 && response.Proof != nil:
		response.Proof.Summary = snapshot.Summary{Shard: response.Proof.Summary.Shard}
	}
	return altered
}
