package seeker_test

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func startHotTopic(b *testing.B) *readnet.Network {
	return readnet.Start(b, readnet.Options{ProviderCount: 30_000, Depth: 2, Lookup: seeker.Options{Route: fetch.RouteDirect}})
}

func runBenchmark(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := operation(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkLocalReplica(b *testing.B) {
	network := startHotTopic(b)
	client := network.NewSeeker()
	if err := client.Follow(network.Topic).WaitReady(b.Context()); err != nil {
		b.Fatal(err)
	}
	runBenchmark(b, "sample50", func() error {
		_, err := client.Sample(b.Context(), network.Topic, seeker.SampleOptions{Count: 50})
		return err
	})
}

// BenchmarkRoofline times the checks that every cold 50-sample needs. The roofline counts the
// certificate with cached keys; a seeker's first certificate of an epoch comes with key hints.
func BenchmarkRoofline(b *testing.B) {
	network := startHotTopic(b)
	result, err := network.NewSeeker().Sample(b.Context(), network.Topic, seeker.SampleOptions{Count: 50, Transcript: true})
	if err != nil {
		b.Fatal(err)
	}
	var records []record.Record
	for _, provider := range result.Providers {
		records = append(records, provider.Record.Record())
	}
	runBenchmark(b, "signatures", func() error {
		_, err := record.VerifyAll(network.Genesis.NetworkID(), network.Topic, records)
		return err
	})
	runBenchmark(b, "proofs", func() (err error) {
		for _, proof := range result.Transcript.Proofs {
			if _, err = proof.Proof.Verify(result.Pin.Shards[proof.Shard].Root, proof.Ranks); err != nil {
				break
			}
		}
		return err
	})

	peers := fixture.NewPeers(network.Genesis.Parameters.CohortSize)
	var keys []certificate.PublicKey
	for _, peer := range peers {
		keys = append(keys, peer.SeatKey.PublicKey())
	}
	aggregateKey, err := certificate.AggregateKeys(keys)
	if err != nil {
		b.Fatal(err)
	}
	// A key set remembers fewer claims than this, so each iteration computes a pairing.
	claims, keySet := make([]certificate.Claim, 16), certificate.NewKeySet(keys, aggregateKey)
	for i := range claims {
		claims[i] = certificate.Claim{Keys: keySet, Message: []byte{byte(i)}}
		collector := certificate.NewCollector(keySet, claims[i].Message)
		for seat, peer := range peers[:keySet.QuorumSize()] {
			collector.Add(seat, peer.SeatKey.Sign(claims[i].Message))
		}
		claims[i].Multisignature, _ = collector.Aggregate()
	}
	claim, iteration := claims[0], 0
	runBenchmark(b, "certificate", func() error {
		iteration++
		return certificate.Verify(claims[iteration%len(claims)])
	})
	hints := claim.Keys.BuildHints(claim.Multisignature.Signers, nil, len(keys))
	runBenchmark(b, "certificateWithKeyHints", func() error {
		claim.Keys = certificate.NewKeySet(keys, aggregateKey)
		claim.Keys.AddKeys(nil, hints)
		return certificate.Verify(claim)
	})
	runBenchmark(b, "certificateWithUncachedKeys", func() error {
		claim.Keys = certificate.NewKeySet(keys, aggregateKey)
		return certificate.Verify(claim)
	})
}

// BenchmarkRemoteSample includes the servers. Each lookup runs on a new goroutine, as a request to the HTTP API does.
func BenchmarkRemoteSample(b *testing.B) {
	network := readnet.Start(b, readnet.Options{ProviderCount: 2_000, Depth: 1})
	client := network.NewSeeker()
	runBenchmark(b, "sample50", func() error {
		finished := make(chan error)
		go func() {
			_, err := client.Sample(b.Context(), network.Topic, seeker.SampleOptions{Count: 50})
			finished <- err
		}()
		return <-finished
	})
}
