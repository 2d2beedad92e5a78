package adversary_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	topicName     = "transcode-av1"
	providerCount = 12
)

// testNetwork has one cohort of seven, whose first two members lie.
type testNetwork struct {
	*testnet.Network
	coalition *adversary.Coalition
	topic     record.TopicID
	providers []*node.Peer
}

func startTestNetwork(t *testing.T) *testNetwork {
	t.Helper()
	n, liars := &testNetwork{}, fixture.NewPeers(2)
	isAccomplice := func(key record.PublicKey) bool {
		return slices.ContainsFunc(liars, func(liar fixture.Peer) bool { return record.GetPublicKey(liar.IdentityKey) == key })
	}
	n.Network = testnet.Start(t, testnet.Options{
		Parameters: func(parameters *epoch.Parameters) { parameters.CohortCount, parameters.RoundInterval = 1, 250 },
		Configure: func(index int, config *node.Config) {
			if index == 0 {
				n.coalition = adversary.NewCoalition(adversary.Config{Genesis: config.Genesis, IsAccomplice: isAccomplice})
				n.coalition.SetBehaviors(adversary.Honest)
			}
			if index < len(liars) {
				config.Keys = node.Keys{Identity: liars[index].IdentityKey, Seat: liars[index].SeatKey}
				liar := n.coalition.NewLiar(config.Keys.Identity, config.Keys.Seat)
				config.WrapHandler, config.WrapNetwork = liar.WrapHandler, liar.WrapNetwork
			}
		},
	})
	n.topic, _ = record.NewTopicID(topicName)
	n.providers = append(n.AddProviders(topicName, providerCount-1), n.Peers[0])
	if _, err := n.Peers[0].Advertise(testnet.NewContext(t), topicName, provider.Advertisement{}); err != nil {
		t.Fatal(err)
	}
	return n
}

// readFromLiar verifies a liar's answers to a pin and to a fetch of every rank.
func (n *testNetwork) readFromLiar(ctx context.Context) error {
	honest, liar, shard := n.Peers[6], n.Peers[0].Address(), epoch.GetRootShard(n.topic)
	pin, err := rpc.Pin.Call(ctx, honest.Client(), liar, &message.PinRequest{Topic: n.topic})
	if err != nil || pin.Proof == nil {
		return errors.Join(errors.New("no snapshot"), err)
	}
	if err := pin.Proof.VerifyPath(honest.Resolver().GetLatestHeader(), shard); err != nil {
		return err
	}
	selection := message.ShardRanks{Prefix: shard.Prefix, Root: pin.Proof.Summary.Root}
	for rank := range uint32(providerCount) {
		selection.Ranks = append(selection.Ranks, rank)
	}
	fetched, err := rpc.FetchRanks.Call(ctx, honest.Client(), liar, &message.FetchRanksRequest{Topic: n.topic, Shards: []message.ShardRanks{selection}})
	if err == nil {
		_, err = fetched.Proofs[0].Verify(selection.Root, selection.Ranks)
	}
	return err
}

func TestLyingServersSendWellFormedInvalidProofs(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t)
	testnet.WaitForSuccess(t, func() error { return n.readFromLiar(t.Context()) })
	for behavior, count := range n.coalition.GetFaultCounts() {
		if count > 0 {
			t.Errorf("behavior=%s has faultCount=%d while the liars are honest", behavior, count)
		}
	}
	for _, behavior := range []adversary.Behavior{adversary.InflateCounts, adversary.DeflateCounts, adversary.HideRivals, adversary.ForgeRecords, adversary.ExpiredRecords} {
		n.coalition.SetBehaviors(behavior)
		if err := n.readFromLiar(t.Context()); !errors.Is(err, merkle.ErrInvalidProof) || n.coalition.GetFaultCounts()[behavior] == 0 {
			t.Errorf("behavior=%s: error=%v, expected ErrInvalidProof and a counted fault", behavior, err)
		}
	}
}

func TestWritesAndSamplesSurviveEachBehavior(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t)
	for _, behavior := range adversary.ListBehaviors() {
		n.coalition.SetBehaviors(behavior)
		if _, err := n.providers[0].Advertise(testnet.NewContext(t), topicName, provider.Advertisement{Tags: []string{string(behavior)}}); err != nil {
			t.Fatalf("behavior=%s: %v", behavior, err)
		}
		observer := n.AddSeeker().Seeker()
		testnet.WaitForSuccess(t, func() error {
			result, err := observer.Sample(t.Context(), n.topic, seeker.SampleOptions{Count: 50})
			isReplacement := func(p seeker.Provider) bool { return slices.Contains(p.Record.Tags(), string(behavior)) }
			if err != nil || len(result.Providers) != providerCount || !slices.ContainsFunc(result.Providers, isReplacement) {
				return errors.Join(fmt.Errorf("behavior=%s: sample lacks a saved record", behavior), err)
			}
			return nil
		})
	}
}

// The liars drop their own peers' requests, so only a batch that an attacker composed can extend their lanes.
func TestLyingCoordinatorsCertifyTheirOwnBatches(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t)
	n.coalition.SetBehaviors(adversary.HideBatches)
	honest := n.Peers[6]
	header, cohort, err := honest.Resolver().ResolveCohort(testnet.NewContext(t), n.topic)
	if err != nil {
		t.Fatal(err)
	}
	lyingLane := slices.IndexFunc(cohort.Members, func(member epoch.Member) bool { return member.Address == n.Peers[0].Address() })
	const minSequence = 8 // the registration of the providers takes fewer batches
	testnet.WaitForSuccess(t, func() error {
		request := &message.FetchRequest{Cohort: header.GetCohortID(cohort.Index), GetCertificate: true}
		response, err := rpc.SeatFetch.Call(t.Context(), honest.Client(), n.Peers[5].Address(), request)
		if err != nil || response.Certificate == nil {
			return errors.Join(errors.New("no certificate"), err)
		}
		if sequence := response.Certificate.Checkpoint.Vector[lyingLane]; sequence < minSequence {
			return fmt.Errorf("lane=%d has sequence=%d, expected at least %d", lyingLane, sequence, minSequence)
		}
		return nil
	})
}

func TestRejoinCyclingSuspendsCheckInsOnlyWithoutSeat(t *testing.T) {
	now, keys := time.UnixMilli(1<<40), fixture.NewPeers(1)[0]
	genesis := &epoch.Genesis{Parameters: epoch.DefaultParameters()}
	coalition := adversary.NewCoalition(adversary.Config{Genesis: genesis, Now: func() time.Time { return now }})
	coalition.SetBehaviors(adversary.RejoinCycling)
	liar, client := coalition.NewLiar(keys.IdentityKey, keys.SeatKey), rpc.NewClient(nil, genesis.NetworkID())
	handler := liar.WrapHandler(rpc.NewMux(genesis.NetworkID()).Serve)
	for _, hasSeat := range []bool{false, true} {
		for range 16 {
			if now = now.Add(genesis.Parameters.GetCheckInInterval()); hasSeat {
				handler(t.Context(), netip.AddrPort{}, rpc.SeatMessage.EncodeRequest(client, &message.Envelope{}))
			}
			liar.Intercept(adversary.OutgoingRequest, &adversary.Exchange{Request: rpc.CheckIn.EncodeRequest(client, &message.CheckInRequest{KnownGeneration: 1})})
		}
		if count := coalition.GetFaultCounts()[adversary.RejoinCycling]; count != 8 {
			t.Errorf("hasSeat=%t: %d check-ins dropped in total, expected 8", hasSeat, count)
		}
	}
}

func TestParseBehaviors(t *testing.T) {
	if behaviors, err := adversary.ParseBehaviors("Hide-Rivals", "mix"); err != nil || !slices.Equal(behaviors, []adversary.Behavior{adversary.HideRivals, adversary.Mix}) {
		t.Errorf("ParseBehaviors = %v, %v", behaviors, err)
	}
	if _, err := adversary.ParseBehaviors("quiet"); err == nil || !strings.Contains(err.Error(), `"quiet"`) || !strings.Contains(err.Error(), "silent") {
		t.Errorf("ParseBehaviors = %v, expected an error with the value and the valid names", err)
	}
}
