package proof

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

// certifyBeforeLapse returns a topic whose short leases end remaining milliseconds after its shards' timestamps.
func certifyBeforeLapse(t *testing.T, remaining int64) *certifiedTopic {
	return certifyTopic(t, "test", func(manifest []snapshot.ManifestEntry) {
		for i := range manifest {
			manifest[i].Timestamp = certifiedAt + shortLease - remaining
		}
	})
}

func TestSampleSkipsOnlyLeasesThatEndWithinTheReadHorizon(t *testing.T) {
	const checkedAt = certifiedAt + shortLease
	topic := certifyBeforeLapse(t, epoch.ReadHorizon)
	report := must(Verify(topic.genesis, topic.buildSample(checkedAt)))
	if len(report.Records) != 10 || slices.ContainsFunc(report.Records, func(r record.Record) bool { return !r.IsLive(checkedAt) }) || report.LapsedCount == 0 {
		t.Errorf("recordCount=%d, lapsedCount=%d, expected 10 unexpired records and a lapse", len(report.Records), report.LapsedCount)
	}
	assertInvalid(t, topic, topic.buildSample(checkedAt-epoch.ReadHorizon+MaxCheckDelay.Milliseconds()+1), "a lease time beyond MaxCheckDelay")

	topic = certifyBeforeLapse(t, epoch.ReadHorizon+1)
	assertInvalid(t, topic, topic.buildSample(checkedAt), "a skipped lease that outlasts the read horizon")
}

func TestSampleOfAnEarlierReleaseStillVerifiesAfterALapse(t *testing.T) {
	topic := certifyBeforeLapse(t, epoch.ReadHorizon)
	document := topic.buildSample(certifiedAt + shortLease)
	shardCounts, _ := topic.buildChain(topic.root).countProviders()
	selections, _ := sampling.Draw(document.Rules.buildQuery(sampling.Seed{7}), shardCounts, certifiedAt+shortLease, func(position sampling.Position) (record.Record, bool) {
		return topic.shards[position.Shard].GetByRank(uint32(position.Rank)).Value.Record, true
	})
	if slices.Equal(document.Providers, listProviderIDs(selections)) {
		t.Fatal("the certified counts select the same providers as the live counts")
	}
	document.Providers = listProviderIDs(selections)
	if _, err := Verify(topic.genesis, document); err != nil {
		t.Error(err)
	}
}

func TestLapseRulesFollowTheProtocolVersionOfTheSeeker(t *testing.T) {
	const endsAt = certifiedAt + epoch.ReadHorizon + 1
	issuer, provider := fixture.DeriveKey("issuer", 0), fixture.DeriveKey("provider", 0)
	signRecord := func(leaseEnd, endorsementEnd int64) record.Record {
		endorsement := record.Endorse(issuer, record.NetworkID{}, record.GetPublicKey(provider), endorsementEnd)
		return must(record.Sign(provider, record.Content{IssuedAt: certifiedAt, ExpiresAt: leaseEnd, Endorsements: []record.Endorsement{endorsement}}))
	}
	later := endsAt + time.Minute.Milliseconds()
	for firstVersion, skipped := range map[int]record.Record{2: signRecord(endsAt, later), epoch.Version3: signRecord(later, endsAt)} {
		for version := 1; version <= epoch.Version3; version++ {
			check := lapseCheck{
				header: &epoch.Header{ProtocolVersion: version}, entries: []snapshot.ManifestEntry{{Timestamp: certifiedAt}}, checkedAt: endsAt,
				filter:    sampling.Filter{Issuers: []record.PublicKey{record.GetPublicKey(issuer)}},
				getRecord: func(sampling.Position) (record.Record, bool) { return skipped, true },
			}
			if check.examineRecord(sampling.Position{}); (check.err != nil) != (version >= firstVersion) || check.count != 1 {
				t.Errorf("version=%d: err=%v, count=%d, expected one lapse, and an error from version %d", version, check.err, check.count, firstVersion)
			}
		}
	}
}

func TestOnlyASampleHasTagEvidence(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	for _, document := range topic.buildDocuments() {
		document.TagEvidence = []byte("arbitrary")
		assertInvalid(t, topic, document, "arbitrary tag_evidence")
	}
}
