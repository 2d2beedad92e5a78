package testnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/fixture"
)

// ImportProviders saves count records under topic with the longest lease, without running a peer
// for each. It signs their tickets itself, so the network must have a single authority.
func (n *Network) ImportProviders(topic string, count int) {
	// Every seat verifies every record, and all of them share this process's cores. A round must not
	// take them longer than the protocol's timeouts.
	const verificationsPerCore = 4_000
	concurrency := min(2_000, verificationsPerCore*runtime.GOMAXPROCS(0)/n.Genesis.Parameters.CohortSize)
	topicID, err := record.NewTopicID(topic)
	n.requireNoError(err)
	issuer := &fixture.Directory{Key: n.secrets[0].DeriveSigningKey(), Network: n.Genesis.NetworkID()}
	submissions, ctx := errgroup.WithContext(n.t.Context())
	submissions.SetLimit(concurrency)
	for index := range count {
		submissions.Go(func() (err error) {
			now, lease := time.Now().UnixMilli(), n.Genesis.Parameters.MaxLease
			entry := issuer.NewEntry(index, topicID, now, lease)
			entry.Record, err = record.Sign(fixture.DeriveKey("provider", index), record.Content{
				Network: issuer.Network, Topic: topicID, IssuedAt: now, ExpiresAt: now + lease, Addresses: []string{"/ip4/192.0.2.1/udp/4001/quic-v1"},
			})
			if err != nil {
				return err
			}
			return SubmitUntilSaved(ctx, n.Peers[index%len(n.Peers)], entry)
		})
	}
	n.requireNoError(submissions.Wait())
}

// SubmitUntilSaved sends entry from sender to random coordinators until one returns a receipt, or Timeout passes.
func SubmitUntilSaved(ctx context.Context, sender *node.Peer, entry snapshot.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	for !attemptSubmission(ctx, sender, entry) {
		if err := request.Sleep(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("import provider=%s: %w", entry.Record.Provider(), err)
		}
	}
	return nil
}

func attemptSubmission(ctx context.Context, sender *node.Peer, entry snapshot.Entry) (isSaved bool) {
	header, err := sender.Resolver().ResolveActiveHeader(ctx)
	if err != nil {
		return false
	}
	shard := header.Layout.FindShard(entry.Record.Topic(), entry.ComputePosition())
	cohort, err := sender.Resolver().GetCohort(ctx, header, header.Layout.FindCohort(shard))
	if err != nil {
		return false
	}
	coordinator := cohort.Members[rand.IntN(min(len(cohort.Members), epoch.CoordinatorCount))]
	request := &message.SubmitRequest{Cohort: header.FindOwner(shard), Registration: entry.Registration()}
	response, err := rpc.Submit.Call(ctx, sender.Client(), coordinator.Address, request)
	return err == nil && response.Receipt != nil
}
